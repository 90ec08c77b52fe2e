# `export --from-disk` denied a copy that was being installed

- **Found by** an independent test of [the fix for crashes in installs](crash-in-an-install-costs-a-copy.md).
- **How it showed.** It said `no shard's data is there` of a folder whose node, once started, had a whole and current copy.
- **Cause.** The copy is in staged files, which only a starting node puts in place. The export passed over its replica.
- **Fix.** The command names the folder, and says to start its node once. It still does not read those files, which would take a second reader.
- **Cost.** None.
- **Test.** `checkCopyInEach` in `internal/node/snapshot_test.go`, after a crash before each sync.
