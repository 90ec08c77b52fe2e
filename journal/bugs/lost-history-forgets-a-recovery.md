# After a history was lost, a prune deleted the last point before a recovery

- **Found by** an independent test.
- **How it showed.** `history/` was lost, and a backup took the repository over. The next prune deleted the only point with a write that `recover --shard` had lost.
- **Cause.** Only the history records a recovery. The terms that were inferred from the roots showed none, and that counted as proof of one tenure.
- **Fix.** A root that names the one before was admitted by an entry. If such a root has an inferred term, the history was lost, and every point of the inferred terms stays. So do those of a lost history that a copy has set aside. Nothing new is stored, so earlier take-overs are covered too.
- **Cost.** Those points stay until `--delete` names them. Later ones expire as usual. A recovery's mark in each root would keep fewer, but needs a new format, and would not help existing points.
- **Test.** `TestThePointBeforeARecoveryOutlastsTheHistory`.
