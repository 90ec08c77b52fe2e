# A take-over of another repository ruled out recent times

- **Found by** an independent test.
- **How it showed.** After `--take-over` at a second repository, `--as-of` refused later times at the first, until its next point.
- **Cause.** Any take-over at another URL counted as a move of the repository.
- **Fix.** The cluster reads that URL's history. The take-over is left out if both histories began in an empty repository and share no term.
- **Cost.** One more read, of at most ten seconds, where the time would otherwise be refused. It is still refused if that history cannot be read, or either began without its first points, as in the fourth release.
- **Test.** `TestTakingAnUnrelatedRepositoryOverRulesNoTimeOut`.
