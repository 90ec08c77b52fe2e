# One start under a wrong name locked a folder's own node out

- **Found by** an independent test of upgrades. It was a regression of [storing each folder's name](shifted-names-erase-data.md), and was never released.
- **How it showed.** A node with no replica refused its own folder, and advised the name of another.
- **Cause.** A folder of an earlier release has its name only in its replicas' logs. With none, it stored whatever name it was given.
- **Fix** (`internal/node/identity.go`). Such a folder stores a name only once its catalog has admitted it under that.
- **Test.** `TestAWrongNameDoesNotStickToAFolderWithoutAnIdentity` in `test/e2e`.
- **Cost.** None.
