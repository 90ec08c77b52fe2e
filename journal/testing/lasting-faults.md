# Fault tests for trouble that lasts

773a026 passed hundreds of seeds of `lab chaos`, and yet one broken path could stop a restore for good, a restore could fill a disk, and rot
went unnoticed. Every fault there healed within 7 s, and every deadline began only after the healing. Whatever merely waits for a fault to end passed.

## Choices

**A trial beside the seed's faults, not more kinds among them.** Adding kinds to the list would change the faults of every seed that the tests keep. It
would not help either: while four faults overlap, no promise bounds an outage. So a trial has its own stream of choices and two parts. Beside the other faults, it
tests safety and that jobs end. Alone on a settled cluster, it can demand that every shard serves within 15 s.

**Small and frozen disks are in the lab's file system,** not mounts, so they need no root and combine with power cuts. A real small file system would not do: the record of
synced data holds a hard link to every file, so deletes would free nothing. Most of a small disk is imaginary data of other programs. That keeps the margins at tens of megabytes, above
what logs and flushes take, with only 30 MB restored on each node.

**The bound of 90% is checked with the clients stopped,** because their writes may rightly take a disk to 95%.

**Zones are checked all the time only in their own trial.** Among other faults, an absent node may force a shard to double up. Every run checks that this is undone at the end.

**Lost large packets** stall a connection at its first write of over 1,200 bytes. That is what TCP does, and it lets open heartbeat streams go on while new TLS handshakes fail.

## 773a026 fails every trial

It was built with the new file system for the two trials that need it.

| Trial | Failed | How |
|---|---|---|
| `small disks` | 1 of 1 | A disk at 93% |
| `frozen disk` | 1 of 1 | The restore stood at 3 of 12 tables |
| `rot` | 2 of 2 | The file was still there after 2 minutes |
| `zone outage` | 2 of 4 | Shards did not serve for 15 s |
| `broken path` | 3 of 3 | A refused restore, a move that never ended, and shards left unmerged |
| `large packets` | 2 of 3 | The job paused for lack of nodes |
| `forgotten connections` | 1 of 1 | Shards did not serve for 15 s |
| `swapped addresses` | 1 of 1 | A table was still unavailable 60 s after the healing |

None of those runs came near the bound on memory: the largest process had 147 MB. So that check guards against growth, but has not been shown to catch the fault in
773a026 after a stalled disk, which needs thousands of reads in one shard.

At first `rot` passed on 773a026. A node measures a shard for some seconds after it is written to, and that read found the damage. The trial now waits 12 s first.

## What they found

Of the first 128 seeds on the code that was meant to pass, four at a time on machines of eight cores, 13 failed. A seed's own choice of trial changes when one is added, so name it with `--trial`.

| Seeds | Cause |
|---|---|
| 100114 (`broken path`), 100301 (`small disks`), 100500 (`large packets`), 100506 (`forgotten connections`), 100709 (`rot`) | A 3 s restore beside clients took over a minute. Delay from busy processors made a node take a trickle for the capacity of its link or disk, and the rate then grew by 0.2% a second. One node ran at 45 kB/s until the clients stopped, and then loaded six shards in 0.7 s |
| 100113, 100610 (`broken path`) | A restore was refused because one node could not reach the store. A majority is now enough |
| 100507 (`large packets`) | A node that could not reach the store could not copy a shard from its peers either, because they had loaded it and then restarted. 100602 and 100607 paused with the same message, but their logs were lost |
| 100201 (`forgotten connections`) | A replica went on reading a snapshot from a forgotten connection for 60 s, and refused the sender's new tries meanwhile. A new snapshot now ends the old one |
| 100712, 100808 | The test was wrong: under `--source store`, a job rightly waits for a node's path to the store |

Later, seed 101007 (`rot`) found that the background check rested nine times as long as a pass had taken, including the time in which it had yielded to a restore.
A pass of 14.7 s over 30 MB thus put the next one off for 132 s, and a restore of four hours would have added a day and a half. The rest now follows the bytes that were read.

Seeds 300031 and 300155 (`forgotten connections`) had no write acknowledged amid their faults. The test was wrong: forgetting stops everything for about 4 s, and
the one calm that a schedule guaranteed was under 2 s. That trial now adds 5 s to its last calm. Adding it to the first was tried and
withdrawn in review: it ended the overlap of the first forgetting with the second round, and slowed the workload.

Seed 320159 (`rot`) kept its damaged file through two whole background checks, which reported nothing. The trial is probably wrong. It overwrites the bytes a quarter
of the way into a pack, but a pack stays on disk after Pebble has compacted some of its files, while about half of it is in use. Damage to the unused part harms nothing and is never read.
Two reruns passed, and at their ends 5 of 106 large packs were unused at that place. The failed run's disks were not kept, so this is not proven, and the trial is unchanged.

After the fixes, the 14 seeds up to 101007 passed once more, on one busy machine. A seed does not fix the interleaving, so that alone proves little.

Seed 91223 (`zone outage`) was flagged for a shard with two replicas in one zone, and is not fixed. The recorded layouts show the likely cause. With 13 shards on seven nodes,
a zone of two nodes can hold only 12 within P5's maximum, so the balancer rightly doubled shards up, and the check excused that. A split then made it 14, which the check no longer excuses,
while the zone was paused and nothing could be moved back. The flagged layout was not recorded, so this is unproven, and the check is unchanged. A first guess, that evening out leaders
doubles shards up without need, found no case in 640 simulated runs of 4 to 19 MB, so that change was dropped.

## Runs of 216 seeds

Each run used new seeds, three at a time on 36 machines of eight cores. No seed lost a write or gave a wrong answer, but no run was clean.

| Seeds from | Commit | Passed | Failures |
|---|---|---|---|
| 300000 | 5aa86e9 | 210 | Four where a copy to a frozen disk blocked all balancing (fixed), and two with no calm after forgotten connections (above) |
| 320000 | bd769f8 | 215 | `rot` seed 320159 (above; not fixed) |
| 340000 | 8696c6a | 212 | Three [endless splits and merges](../cluster/split-merge.md#two-measures-of-one-size) (fixed). `zone outage` seed 340096, which looks like 91223 (not fixed) |
| 350000 | 01a3990 | 214 | Two of `forgotten connections`, below (not fixed) |

- **Seed 350060** had no write acknowledged before the healing, though its last calm was over 5 s. So under other faults, recovery may take longer than the 4 s that the manual gives.
- **Seed 350082** still had a shard doubled up in a zone, and marked as copying, 60 s after its job. Six nodes in even zones did not force that. Its logs were not kept, and the cause is unknown.

Eight seeds of `--commands`, from 330000 on, passed at bd769f8.

## Three tests that failed once on a busy machine

- `TestClientsCannotTakeTheConnectionsOfOthers`: by reading, the refused client connected again by itself and took the slot that the test had freed. The test now closes it.
- `TestALateSplitLeavesAFilledChildRunning`: this looked like a handover that never came. But the test gives no orders, so nothing returned a lead that a false alarm had moved. It now uses a long heartbeat.
- `TestANewSet` found a rewritten file's bytes still in a pack, and 40 more runs did not. A shared pack may keep a dead copy, so the test now demands only that one replica is rewritten.
  That is looser, and the cause is unproven: a pack that is never deleted would look the same. Stopped nodes in the `rot` trial also held unused packs, which was not followed up.

## With tables opening early

Of seeds 460001 to 460200:

- **460118, slow syncs.** Every table was open, but the job did not end within its minute. A late replica owed no order, so a failing node kept its whole second pass. It now owes one there, and is replaced.
  The seed then passed twice. A replay without the fix failed differently, on a busy machine: a key did not serve for 15 s, which is the limit for a slow leader.
- **460074, zone outage.** For about 4 s a shard had two replicas in the zone that had been paused, one of them on the draining node. [Balancing had moved it there](../bugs/balancing-doubles-up-beside-a-drain.md).

## Two leads that were no faults of the cluster

- `TestFollowersServeReadsAfterTheirLeaderRestarts` failed once in 720 runs on a starved core. The lead had moved just before, and one follower was held before it had the new term's entry.
  A follower whose log is behind a quorum's must serve nothing, so the test now lets both catch up first.
- `verify` exited with 1 amid node faults and drops. In 1,201 runs beside kills, pauses, emptied disks and a drop each second, 139 did. Each said only `the table was dropped`, of a table that it had begun to verify.
  That is intended, as such a table must not pass as empty. Its help now says so.
