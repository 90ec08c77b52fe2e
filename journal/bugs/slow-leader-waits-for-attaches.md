# A slow leader's writes waited for its node's attaches, and a client waited on after it was replaced

- **Found by** `lab chaos --seed 500040`, in the trial `slow syncs`: a key did not serve for 15 s. One node's syncs took 2 s, and it led the key's shard.
- **Timeline**, in seconds from the fault, from the history, the nodes' logs and the three replicas' stored Raft logs. Those hold no split, merge or change of members in the slow leader's term.

  | Time | What happened |
  |---|---|
  | 0 | The leader begins to store two writes. A restore begins, and the node downloads six shards by 1.6 s |
  | About 2.3 | It begins to store three more, the last entries of its term. Reads wait from now on, for the two committed ones to be applied |
  | 6.5 and 8.7 | Two other shards that it led take writes again. This one takes up none of the writes sent at 4.1 and 8.2 s |
  | 12.3 | The client sends its fourth write to the node |
  | 12.4 | The node counts as stalled |
  | 12.8 | Another replica leads, and takes other clients' writes |
  | 15 | The fourth write is still unanswered, and the trial fails |

- **First cause,** since fixed by [a write buffer](../cluster/write-buffer.md). Pebble publishes commits in order, so a put without a sync still waits for an ingest ahead of it, and that syncs the manifest and the log database. A replica has one goroutine,
  so meanwhile it cannot hand over. The 4 s limit starts again with each entry, and one round applies many. The failed run has no stacks, so this is inferred for it.
  One of four traced replays had a leader's round of 10 s and a gap of 12.4 s. Its stacks show the node's puts in `commitPipeline.publish`, behind `Lease.Attach`.
  That round also waited for the log database to start a new file, which takes several syncs.
- **Second cause, fixed.** A stalled leader refused new writes, but not those already in its mailbox. Their clients waited out their own timeouts, though the shard served again.
- **Fix.** A leader that others can replace refuses those too, as soon as it is stalled. They are in no log, so they are safe to repeat. By the timeline, that makes this outage 12.8 s. It was not measured.
- **Not tried**, since each needs runs in which all nodes are slow. There it could depose leaders again and again.
  - Timing a leader's whole round. With syncs of 3 s, an ordinary round passes 4 s.
  - Stalling a slow host that leaves an order to hand over unread. Balancing gives such orders too.
- **Also seen.** The disk's test write comes after `Metrics`, which waits for the manifest's lock. That put it off by 1.0 and 4.3 s in two replays, both after the disk was known to be slow.
- **Tests.** `TestAStalledLeaderTurnsAwayTheWritesThatWaitForIt`. For the first cause, `TestWritesDoNotWaitForAnotherLeasesAttach` and `TestALeaderWhoseAppliesTogetherTakeTooLongIsStalled`.
