# One bad sector, met when everything restarted, stopped a small cluster

- **Found by** an independent test of storage. No release has it.
- **How it showed.** All processes of a cluster of three or five nodes were killed, and one could then not read its log. That node's shards, or the catalog if it was a coordinator, never served again.
- **Cause.** A circular wait, from [the fix for bad sectors](bug-bad-sector-at-start-up.md). The process kept silent until all served without it. The others had restarted and had no witnesses, so they waited to hear from it.
- **Fix** (`internal/health/spared.go`, `internal/quorum/spared.go`). The question is whether the copies exist, not whether they serve. A node gives its disk up if each shard serves, or has all its other members present with readable copies.
  A coordinator asks the other two directly, since they may have no leader. Processes that an outage strikes together still find each other missing, and keep their disks.
- **Tests.** `TestABadSectorIsRepairedAfterEverythingHasCrashed` in `e2e`, and `TestAShardSparesADiskOnlyBesideAllItsOtherCopies` in `internal/health`.
- **Cost.** One more call between coordinators. As with a corrupt disk, the one that is given up counts as the one disk that may be lost.
