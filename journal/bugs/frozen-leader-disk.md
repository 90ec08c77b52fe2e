# A restore hung on a leading coordinator's frozen disk, and `status` said nothing

**Found by** the twelfth independent check. A restore submitted just after the leader's disk froze waited in silence until the thaw (85 s), and `status` exited with 0
while a coordinator's disk was frozen or full.

**Cause.** Only nodes tested their disks. A coordinator relied on Raft, which gives up leading when a log write hangs. But an idle leader writes no log, and a restore first
writes the manifest's file list to a plain file. Even after another was elected, the call's handler stayed blocked in a system call while its process answered pings.

**Fix.** Coordinators run the nodes' disk watch, and report the result in their greetings (`coordinator_disk`). A full or read-only disk uses the handover that shards have.
Every admin and control call returns a redirection as soon as its coordinator stops leading, and leaves the handler to end by itself. Tokens make such a late try harmless.

| How an idle leader notices | Why or why not |
|---|---|
| Commit an empty entry at the start of each restore | Misses a freeze a moment later, and every other use of the disk |
| Commit an empty entry every second | Grows the log and wakes three disks for ever |
| Step down when the disk counts as frozen | Takes 20 to 25 s |
| When the test write has waited for a second, also write to the log | Chosen. Raft's own rule decides, and that one adapts to a disk that is slow but working |

**Tests.** `TestALeaderWithAFrozenDiskIsReplacedAndNamed` and `TestALeaderWithAFullDiskIsReplacedAndNamed` in `test/e2e`, and `TestALeaderWithAReadOnlyDiskHandsOverAndIsNamed` in `quorum`.

**Cost.** One synced byte every 5 s and a reserve file of 16 MiB on each coordinator, a goroutine for each call, and one new field in a greeting.
