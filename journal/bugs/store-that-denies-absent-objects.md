# A store that answers 403 for missing objects takes no backup or copy (open)

- **Found by** an independent test.
- **How it showed.** `backup` and `backups copy` are refused or paused with "access denied" for an object that was never written, although they may list. The message blamed a lack of `s3:ListBucket`.
- **Cause.** Writers ask whether a root, a tombstone or an object is there, and only "no such key" means no.
- **Done.** The message names both kinds of store.
- **Why it is open.** Readers of a repository's state already take a denial and a listing without the name for absence. For writers, the same answer decides that a failed attempt's files may be deleted, or that a file is missing. A gateway that lists nothing, beside a wrong policy, would then cost data. Each such place needs its own rule.
- **Without the right to list** [no fix is possible](denial-without-the-right-to-list.md): a missing file and a denied one get the same answer to every request that the caller may send.
- **Test.** `TestAStoreThatDeniesReadsOfAbsentObjectsTakesABackup` is marked.
