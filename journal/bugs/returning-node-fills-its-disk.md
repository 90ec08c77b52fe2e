# A node that caught up filled its own disk to the last byte

- **Found by** an independent test of storage.
- **How it showed.** A node with a 250 MB disk missed 200 MB of overwrites in 16 shards. It returned 12% full, was at 100% within 30 s, and hung until it was restarted, even after every table was dropped.
- **Cause.** A follower took any backlog until its disk was past 95%. All shards' backlogs arrive at once, and what had been accepted by then was yet to be written to the log, applied and flushed.
- **Fix.** Every backlog is counted against the disk, full or not, from when it is accepted until a second after it has been applied (`replication/full.go`, `node/offer.go`).
  The count used to lapse a second after the last acceptance, however slow the disk. [Shorter logs](raft-logs-keep-disks-full.md) also make backlogs smaller, but not if the other nodes' disks are larger.
- **Rejected.** Refusing every part that does not fit below 98%. A disk at 94% would refuse a large value for good, and no leader would know, since it is not full. Such a disk takes one part at a time.
- **Cost.** A disk with little room catches up more slowly. A message with over 64 KiB of committed entries costs a look at the free space.
- **Tests.** `TestAMemberThatIsNotYetFullTakesNoMoreOfABacklogThanFits` and `TestBacklogsThatArriveTogetherShareTheRoom`.
