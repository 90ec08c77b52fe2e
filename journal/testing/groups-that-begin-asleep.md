# An independent test of groups that begin asleep

A model that had written none of [these changes](../scale/cheap-replicas.md) read them against the manual, and then ran scripts on real processes that compared each answer
with a model of the data. It found no lost write, no wrong read and no restore that did not end. Faults were timed at random while shards were being sealed, not at chosen
instructions, and the runs are few: they show no rate.

## What held

| Area | Tried | Runs |
|---|---|---|
| Around the seal and the first write | Crashes, stops, pauses, partitions, withheld orders, empty, old and cloned disks, and restarts of the coordinators or of everything, with each `--ready-copies`. Every node was read directly | 79 restores on 3 and 6 nodes, of which 25 had one shard and the rest 40; 90,000 reads and 5,000 acknowledged writes. A build that confirmed no read in the first term was caught in its third restore |
| Recorded histories | Power cuts on ext4 and the like, beside restores, drops and renames | Two runs of four minutes, with 519,000 reads |
| Shards that nobody has written to | Frozen and full disks, one or two damaged copies, two emptied disks, a lost catalog, maintenance, a standing backup, and a leader's death with no coordinator up | One to three each |
| An upgrade | The third release killed in a restore, at times with a node that had missed seals, and then one more fault | 20, of which at least 11 were in mid-job |
| Batched listings | 55 to 200 of 1,000 tiny shards with a file that is missing or cannot be opened | 4; the other tables opened, and all did after a repair |
| Stretched delays | 3,000 to 6,000 shards, and restarts that overlap with a crash or pause | 12; every shard was led within about 12 s of the last fault |

## What was seen, and left

| Seen | Why it was left |
|---|---|
| On six nodes, with one dead and two disks frozen, 1 to 3 of 9 shards served no read, in every run. On three nodes all did | Shards that had been written to did the same. It seems to be the stated wait for three absent witnesses, though the row about disks that take no writes does not mention it |
| A write that reaches a leader just as its disk freezes waits out the client's timeout, and ends as `outcome unknown` | It is the same for a group that is awake |
| After a disk was emptied in a restore of 3,000 tiny shards, its replicas were replaced at about 50 a second. 147 hidden tables waited 20 to 30 s, while open ones were repaired | It costs only time. We did not compare it with an earlier build |

## Wrong guesses

- That sleeping followers could serve no read while frozen disks prevent an election, since they have shown no tail. They wake and show it before their first write.
- That a crowd of restarted replicas would stretch a failover that follows at once. With 3,000 replicas a node it took about 6 s, against 5 to 8 s with no stretching, in three runs each.
