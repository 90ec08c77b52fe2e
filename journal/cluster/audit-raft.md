# Replication, read against the Raft library and Pebble

## The problem

One run of CI left a follower holding a committed entry that it never applied. Three tests failed on starved machines, and an
independent check saw 31 writes of unknown outcome without any fault. Nobody but its author had read `internal/replication` or
`internal/coordinator/raftgroup`.

Read: all of both packages; in go.etcd.io/raft v3.7.0, `doc.go` up to asynchronous writes (which we do not use), `Config`,
`Storage`, `raft.go` from `send` on, `rawnode.go`, `read_only.go`, `tracker/progress.go` and `raftLog.slice`; in Pebble v2.1.7,
`applyInternal`, `LogData`, `Batch.Close` and `Iterator.Value`.

## The follower that never applied

The first guess was a message lost around a change of liveness, since the log showed one. No loss is needed. A follower that
gets a probe starting below its own commit index answers, and ignores the commit index in it. The leader has by then counted
that index as sent. Each answer to a heartbeat releases a probe, so two in flight are enough. The library mends this with its
next regular heartbeat, and our groups send none.

Founding clusters in a loop for 90 s, starved and with 4 ms beats, did not reproduce it. A test that holds mailboxes to force
the order gave CI's final state 3 times out of 3. So the cause is inferred from the source and that match.

| Option | Verdict |
|---|---|
| One more heartbeat after each commit | Doubles a lone write's messages, and is still only hope |
| Patch the index in the probe | Mends this case and not the next |
| Each answer carries the follower's commit index, and the leader stays awake until all match | Built. No extra message |

The lesson: without ticks, sleep must rest on what followers have said, never on what was sent to them.

## Other findings

Each has a test in `interleaving_test.go`, which failed when its fix was taken out. None could give a wrong answer.

| Found | Effect | Fix |
|---|---|---|
| The library marks a change of members as pending before it checks that the log has room, and turns the retry into an empty entry without an error | No further change of members, or handover, in that term | Its check is off; ours already allows one change at a time |
| Waiting reads are looked at only when a member answers | A read hung if the last follower was removed meanwhile | Reads are confirmed again after each change |
| An order to campaign is ignored while a committed change is unapplied | A handover just after a move refused writes for 2 s, and was retried 10 s later | The successor applies first |
| A leader's late message could arrive after its lost resignation | Followers slept under a broken leader | Whoever no longer leads says so to each answer |
| A busy leader always waits for someone, so its retries backed off | Up to 12 s before a refused entry was sent again | Each applied entry resets the back-off |
| A leader that stepped down called its logged writes unknown at once | A blip in liveness became `outcome unknown` | They wait up to 5 s for a leader, which decides them |

The last has a price: a write caught on a leader that is cut off from its group, but not from the client, fails 5 s later than it did.

## Starved machines

The logs showed peers taken for dead and back within 10 to 500 ms, over and over. Each alarm cost an election and a second
copy of the entry, which caused the next alarm. Now a second false alarm within 30 s raises that peer's limit to twice the gap,
and 10 s at most. A restart, a longer outage or 30 calm seconds reset it. A longer fixed limit would have slowed every failover,
and adapting after one alarm would have slowed the one after any pause.

A receiver also grew its buffer for a long entry frame by frame; it now allocates once. `TestCommandLimits` went from 12.7 to
9.0 s of CPU under the race detector (one run each), most of it in the kernel. It and `TestALongEntryCrossesASlowLink` also
sent a second copy of their entry after 10 s, and now wait for the first, so the table mixes that change with the system's.

Sixteen processes under the race detector, half old and half new, ran at once on two cores, at a load average of about 200:

| Failures | Before | After |
|---|---|---|
| `TestCommandLimits` | 4 of 4 | 1 of 4 |
| `TestALongEntryCrossesASlowLink` | 3 of 4 | 0 of 4 |
| `TestReadsAndWritesThroughAnyNode`, unchanged | 1 of 30 | 0 of 32 |

In the failure that remains the entry had committed, after the test's minute: an eighth of a core does not give 9 s of CPU in
time. A node that is silent for 2.5 s still makes a write's outcome unknown, so the last test can still fail on such a machine.
In an earlier batch with the old code it failed 4 times in 30, once in that way.

### The same three again

Each was later made to fail under the race detector, on one core beside busy loops. No wrong answer was seen, and no group stood still: the long entries were
on their way or applied when the minute ended. The node test's disks in memory stalled for over 4 s on a write of 2 MiB, or a node was silent for 2.5 s, and
either rightly makes a write unknown. So these changes to the tests were tried.

- The replication tests' minute no longer counts time in which the waiting test was due to run and had no CPU. On an idle machine it is about the same minute.
- The node test has real folders and a minute for each call. It repeats a call, ten times at most, only if a node has logged a peer as not live or the error says that a node
  does not answer. Otherwise an unknown outcome fails it, as before.

| Failures | Busy loops, and tests, on the core | Before | After |
|---|---|---|---|
| `TestCommandLimits` | 24, 1 | 2 of 2 | 0 of 1, in 304 s |
| `TestALongEntryCrossesASlowLink` | 70, 3 | 2 of 8 | 0 of 6 |
| `TestReadsAndWritesThroughAnyNode` | 7, 1 | 1 of 4 | 0 of 8 |
| The same | 12, 1 | 2 of 3 | 0 of 6 |
| The same | 16, 2 | 2 of 2 | **1 failed, and 1 was stopped after four minutes** |

In the last row four nodes share a twentieth of a core, and ten tries in a row did not get the write through. A router's 2.5 s does not adapt as a peer's limit does. Making it
adapt would slow clients' failover, for machines on which nothing else works either. Repeating unknown writes without real folders was not enough, as each copy made the next slower.

**Both changes were taken back.** [A review](../testing/last-review.md) found them looser than the tests that they replaced, and they only helped a machine
with a small part of one core. The three tests can still fail there. So can `TestAChangeOfMembersIsTriedAgainAfterAFullLog`, if a stall of 3 s lets another member
win the election that it arranges; it did once, at a load average of 120.

## The 31 unknown writes

That run's logs were gone, so we ran the same harness again without faults, recording each error.

| | Operations on the checked keys | Unknown | Unavailable | Peers taken for dead |
|---|---|---|---|---|
| Four shared cores | 30,558 | 0 | 0 | 0 |
| One core, beside 30 busy loops | 6,102 | 33 | 26 | 0 |

Every one of the 59 had run to its client's own deadline: 57 on the clients that allow 0.3 s, and 2 on those that allow 1 s. A
write whose caller stops waiting is rightly unknown. The counts look like the original's 31 and 32, which is likely but not proof.

## Ruled out

- **Order of a Ready.** Entries and votes are synced before any message or apply. The commit index alone is not synced, but goes
  with every entry, so a replica is never two changes of members behind its log.
- **Restart.** The roster may be ahead of the applied index. Its entries are then skipped, and no snapshot is offered.
- **Reads.** The library's shortcut for a sole voter skips the check for a commit in the leader's term; `startReads` makes it.
- **Snapshots.** Every one is reported, a Ready never holds both a snapshot and entries, and one newer than the library asked for is accepted.
- **Trimming** never passes the applied or the durable index, and keeps the base's term.
- **Sizes.** A message is one entry of any size or 1 MiB of them, so it fits an envelope. `Entries` returns at least one, in a new slice.
- **Pebble.** A batch may be closed after an unsynced commit, `LogData` does sync, a failed commit is fatal and not an error,
  and values are copied before their closer runs. The deprecated `Iterator.Value` hid no error, and was replaced.
- **`internal/coordinator/raftgroup`** needed no change: a checkpoint's file and folder are synced before the record that names it.

## Left as it is

- Only a write leads to a checkpoint. A log kept for a member that was away, up to 16 MiB, stays until the shard's next write.
- Under the race detector with six clusters on two shared cores, a command once reached no coordinator in time, although they
  kept hearing each other. We took the test's own process to be starved, and did not establish it.
