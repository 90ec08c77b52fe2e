# Rules for disks and the storage engine

Each rule is followed by the bugs that taught it.

- **A failed read is not proof of damage.** It may be an outage, and may have struck every machine. Read again later, and discard a disk only once the cluster serves without it.
  - [An outage of reads made every node set its disk aside](../bugs/read-outage-empties-disks.md)
  - [A short outage of reads left sound copies marked as damaged](../bugs/read-outage-condemns-copies.md)
  - [An outage of reads broke each leader in turn, and left only the laggard](../bugs/failed-log-read-breaks-replicas.md)
- **Check what a library does with an error.** Pebble ignored a failed read while it divided a file, and dropped one side. Inject a failure into each read and write of a new operation.
  - [One failed read during a drop erased other tables' writes](../bugs/failed-read-in-a-cut.md)
  - [One failed read while a snapshot was installed broke the replica](../bugs/failed-read-in-an-install.md)
- **Know what a library's options assume.** Those of Pebble's lowest level assume that nothing lies below. Run a fallback on the same data as the usual path.
  - [A point's deletions were lost with the backup's compression](../bugs/fallback-loses-deletions.md)
- **Start-up can crash too.** Test a crash and a full disk at every step, including those that recover from the last crash.
  - [A crash during start-up emptied an intact disk](../bugs/crash-in-start-up.md)
  - [A crash or a full disk in mid-restore left a node that never started again](../bugs/torn-list-of-attached-files.md)
- **Each folder may be a separate volume.** Measure, test and reserve space on each. Any of them may be unmounted, stale or another node's.
  - [A separate data volume could fill unnoticed](../bugs/data-volume-fills.md)
  - [A busy volume hid a frozen one](../bugs/busy-volume-hides-frozen-one.md)
  - [A start before a separate data volume was mounted set a sound disk aside](../bugs/late-volume.md)
  - [An old `data/` folder, or another node's, was believed](../bugs/mixed-folders.md)
- **Reserve space before accepting work.** Count what is accepted and not yet written, however small each piece is.
  - [A burst of values of 64 KiB filled a leader's disk for good](../bugs/many-small-puts-fill-a-disk.md)
  - [Puts stalled a node whose volume had shrunk](../bugs/shrunk-volume-stalls.md)
  - [A node that caught up filled its own disk to the last byte](../bugs/returning-node-fills-its-disk.md)
  - [Rewriting another program's files filled the disks](../bugs/conversion-filled-disks.md)
- **A load's bytes are counted once, and stay within the plan.** A copy that would not fit is not made.
  - [A slow download was moved between nodes for ever](../bugs/download-counted-twice.md)
  - [Rewritten small tables outgrew their plan](../bugs/rewrites-outgrow-the-plan.md)
  - [A recovery point's changes took far more room than the plan counted](../bugs/changes-outgrow-the-plan.md)
  - [That growth went uncounted beside another restore](../bugs/growth-goes-unmeasured.md)
  - [A `--verify-only` job filled the disks before its plan was whole](../bugs/verify-only-deadlocks.md)
- **Freeing space takes space.** Deletes write to the log, and rewrites copy live data. Bound both.
  - [Deletes filled full disks for good](../bugs/deletes-fill-full-disks.md)
  - [Dropping tables during a backup filled every disk](../bugs/drops-fill-disks.md)
  - [Raft logs filled a disk, and dropping every table did not free it](../bugs/raft-logs-keep-disks-full.md)
- **Bytes are not all that runs out.** Inodes and file descriptors need limits and reserves too.
  - [A disk with no inodes left lost its reads](../bugs/out-of-inodes.md)
  - [A moment without file descriptors crashed a node, with no legible reason](../bugs/no-file-descriptor-crashes-a-node.md)
- **A lost marker must fail safe.** Mark what may be deleted, so that data without a marker is kept.
  - [A rebuilt catalog deleted a restored table that nobody had written to](../bugs/published-mark-lost.md)
- **All of a node's shards share one database.** One shard's attach or drop holds up every commit, and its iterator keeps every file. Test each operation beside other shards, on a full-sized node.
  - [A slow leader's writes waited for its node's attaches](../bugs/slow-leader-waits-for-attaches.md)
  - [A drop rewrote and stalled other tables, and one slow copy kept its data on disk](../scale/full-density.md)
- **A path around a buffer must keep the order of writes.** Empty the buffer and say so in one step, and test with several readers.
  - [A committed group could hide a later large write](../testing/reads-writes-and-batches.md#findings)
- **Memory is more than the live heap.** Count the engine's copies, the collector's slack and a file's unwritten pages, and test in a real cgroup.
  - [Eight large puts took a node past 1 GB, and the kernel killed `import`](../cluster/large-writes.md)
