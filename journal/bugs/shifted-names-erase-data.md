# Nodes that started under each other's names deleted all their data

- **Found by** an independent test of operators' mistakes.
- **How it showed.** An empty machine took the first name of a numbered list, and each old folder moved up by one. All were admitted and deleted their replicas. Copies of one machine image were admitted together, and later all refused.
- **Cause.** A folder did not store its name, and the catalog knew a disk only while it was some name's present one. Hellos that arrived together were checked against the same records.
- **Fix** (`internal/storage/engine/identity.go`). The file `IDENTITY` is checked before anything is opened. A folder of an earlier release takes its name from its replicas' logs. One that never joined gets a new disk id under a new name. The leader registers a disk once at a time.
- **Rejected.** Refusing a second name as the catalog applies the command, since coordinators of two releases would then disagree.
- **Tests.** `TestAFolderIsRefusedUnderAnotherNameEvenIfDamaged` and `TestAFolderThatNeverJoinedIsANewDiskUnderANewName` in `internal/storage/engine`.
- **Cost.** One more file. A node can be renamed only by emptying it.
