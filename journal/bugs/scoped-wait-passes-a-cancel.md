# With credentials that name tables exactly, `table wait` passed over a cancelled restore

- **Found by** an independent test of clients.
- **How it showed.** A client could use two tables. One was ready, and a restore had yet to list the other. `table wait '*'` waited, and when the job was cancelled it said that one table was ready, with status 0.
- **Cause.** A wait remembers the unlisted jobs that its wildcards could match. It took a range of one name for an exact pattern, which needs no such memory. But the scope had narrowed the wildcard to such ranges.
- **Fix.** A range of one name counts too, unless a pattern spells it out or a table has that name.
- **Test.** `TestAWildcardThatTheScopeNarrowsToNamesStillFailsWithACancelledJob`.
