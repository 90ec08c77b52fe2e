# A wait built on an earlier kv.proto polled, and passed a cancelled restore

- **Found by** an independent test of clients, in Node.js.
- **Cause.** The restores that had yet to list their tables travelled in a new field of `TableSet`, which such a program drops. Each of its calls returned at once, so none saw the cancel.
- **Fix.** They travel in `bounds`, as ids from 2^52 on. The field, which no release had, is reserved.
- **Test.** `TestAWaitFailsIfAJobIsCancelledBeforeItListsItsTables` in `internal/transport/directory` sends back only `bounds`.
- **Cost.** During an upgrade, a wait that moves from a new node to an old one before such a restore has listed its tables fails with `RESTORE_FAILED`. Starting it afresh works.
