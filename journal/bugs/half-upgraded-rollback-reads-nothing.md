# In a half-done upgrade, a rollback reported a table that nobody had read

- **Found by** an independent test, with new coordinators and nodes of the sixth release.
- **How it showed.** `--wait tables` reported keys as read back, and `export` failed on their rot. A failback's first comparison had the same fault.
- **Cause.** The coordinator asked for the reading, and took any answer as proof of it. An older node ignores the request.
- **Fix.** Each response says whether its keys were read. Whatever lacks that word is read with the call that `verify` uses, before the fence or the failback's patch.
- **Cost.** None on new nodes. Under an older leader all three replicas read, since it does not know the request for one.
- **Tests.** `TestARollbackReadsItsTableInAHalfDoneUpgrade`, `TestAFailbackReadsItsTableInAHalfDoneUpgrade`.
