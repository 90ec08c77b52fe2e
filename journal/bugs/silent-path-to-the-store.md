# One node's silent path to the store paused a backup, and `status` did not name it

- **Found by** an independent check of the promises, which dropped one node's packets to the store.
- **How it showed.** A short backup paused for 44 s. `status` named the path only while that node had downloads, so mostly not at all.
- **Cause.** A copy under way moved only if it was slower than another node's measured speed, and in a short backup the others finish before they have one.
  So the piece waited until its uploads gave up, after stalls of 6, 12 and 24 s. A job stops using a broken path within seconds, and nothing else looked at it.
- **Fix.** Each copy reports how long the store has been silent. A node whose copies all have been for 3 s counts as stalled, and loses them. The allowed silence doubles each time
  that a piece moves, or a slow store would send the last pieces back and forth for ever. If the piece's other holders have lost it, the backup takes a new cut after 20 s.
- **Naming.** A job's own failures make suspects, and the leading coordinator has only those test their paths, for up to an hour. One other node is tested first. If it fails too, the store is at fault and nobody is named.
- **Rejected.** Giving up uploads sooner shuts out a store whose first byte is slow. Having every node poll the store costs requests in healthy clusters.
- **Tests.** `TestANodeThatIsCutOffFromTheStoreLosesItsPieces`, `TestASlowStoreDoesNotKeepPiecesMoving`, `TestACutIsGivenUpIfAPiecesLastHolderCannotReachTheStore` and `TestABrokenPathToTheStoreIsNamedUntilItIsMended`.
- **Left.** A path that no job had used since it broke was not named, [until later](unused-store-path.md). A new leading coordinator forgot the suspects, which [was fixed later](new-leader-forgets-store-paths.md).
- **Cost.** Two new fields between processes. While a path is suspect, about two reads of the root a second. A very slow store may be sent a piece more than once.
