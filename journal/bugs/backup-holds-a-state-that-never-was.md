# A backup held a state that its tables were never in

- **Found by** an independent test of backups, which recorded reads as well as writes. With values of 8 MB the first backup showed it.
- **How it showed.** A backup had a slow write to one table, and lacked a write to another. Clients had seen the second take effect first.
- **Cause.** The design said that a write under way at the cut's moment may fall on either side. But a read that begins after the moment, and misses the write, fixes its side. The model had no reads.
- **Fix.** A node keeps the set of writes under way, including those whose senders have left. From the hold on, a read waits for those that overlap its keys, and so does a condition before it fails.
  After 2 s the read goes on, and the shard's check fails the attempt.

  | Rejected | Why |
  |---|---|
  | Keep the gate shut until the writes under way have committed | Every write of the cluster would wait for the slowest, and any commit of over 0.75 s would fail the attempt |
  | Have reads wait for the shard's mark | It would wake idle shards, and hold up reads of other keys |
  | Let reads wait without a bound | A stalled disk would stop reads, which must not need a write |

- **Cost.** Such a read waits for the rest of one commit. Each write takes a lock twice more. A key that is always being read, and whose writes always take well over 2 s, makes attempts fail.
- **Not covered.** A read that a follower serves because stalled disks prevent an election, if the old leader then commits the write and the mark in its old term, within the same attempt. The model still has no reads.
- **Tests.** `TestAReadWaitsForAWriteThatWasUnderWayAtTheHoldOrFailsTheCut`, `TestACutFailsIfALaterReadHasMissedOneOfItsWrites`.
