# A prune deleted every sound point for one that had borrowed rotten files

- **Found by** an independent test, before any release had it.
- **How it showed.** A table was restored from an old point, and the next point named that point's files again. Those rotted. A prune then deleted all the sound points between the two.
- **Cause.** A prune compared a successor only with its oldest ancestor, since what the two share was in every point between them. [Borrowing](../restore/new-tables-in-points.md) ended that.
- **Fix.** A root says if it borrows, and its parent is then compared too. Going by `plain` would have read the manifest of every single backup, and of every point with a new table.
- **Test.** `TestNoPruneDeletesSoundPointsForOneThatBorrowsRottenFiles`.
