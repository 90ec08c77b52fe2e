# The last backup of a planned move succeeded, and could not be restored

- **Found by** an independent test. With 12,001 tables and one lost object, `freeze && backup --repo` exited with 0. Without the freeze the same backup failed.
- **Cause.** To keep the outage short, a frozen point looked for only 1,000 old objects.
- **Fix.** Every backup that somebody waits for finds all its objects. `freeze` does that search while clients still write: see [the decision](../restore/searching-ahead-of-a-freeze.md).
- **Cost.** After `freeze --now`, or a long wait between the two commands, the search lies in the outage.
- **Test.** `TestAFrozenBackupFindsEveryObject` and `TestAMovesOutageHasNoSearch`.
