# One node's slow path to the store holds up a restore's end (open)

- **Found by** an independent test, and repeated with six nodes, 160 MB, and a store of its own for one node.
- **How it shows.** With that path at 50 kB/s, the job ends in 17 s. At 250 kB/s the tables open after 20 s, and a late replica is still loading after 102 s. Progress names the node.
- **Cause.** A node asks for snapshots once it reads at a tenth of its own best rate, or under 128 KiB/s. A path that was always slow, but faster than that, meets neither. No other node took those replicas; we did not trace why.
- **Why it is open.** The leader could tell the node its peers' rate. But the node cannot tell a slow path from a slow link, where a snapshot is no faster. There it would throw away partial downloads, and no other node may take a replica that waits for a snapshot. That needs timing on the benchmarks with slow nodes.
- **Test.** `TestALateReplicaLeavesAPathToTheStoreThatWasAlwaysSlow` in `load`, marked as a known bug.
