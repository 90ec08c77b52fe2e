# Shards never settled after two nodes had returned to their own disks

- **Found by** an independent test of operators' mistakes.
- **How it showed.** The shards served, but named two lost replicas for ever, and did not split.
- **Cause.** Two joiners were on vanished disks, and the real replicas were leaving, which barred their nodes. Only one joiner can be abandoned.
- **Fix** (`takeBack` in `internal/coordinator/balance/repair.go`). The leaving replica gets its place back, if it still votes.
- **Rejected.** Abandoning both, which would take the group down to one copy.
- **Test.** `TestTwoNodesReturnToTheirOwnDisks` in `test/e2e`.
- **Cost.** `Abandon.take_back` needs cluster version 5.
