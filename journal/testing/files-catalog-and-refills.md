# An independent test of file checks, the catalog and refills

A model that had written none of the code read it against the manual, and then ran scripts on real processes that compared each answer with a model of the data.
It found no lost write and no wrong read. The machine was overloaded throughout, and the runs are few: they show no rate.

## Findings

| Finding | Cause | Outcome |
|---|---|---|
| `restore --verify-only` called a sound backup damaged when one node was given wrong bytes | A node has the shard's other replicas confirm damage, and such a shard has none | The shard moves, and a table fails once two nodes have found it damaged. A damaged shard is now read at least twice |
| Such a job never ended while one node could not reach the store | The other nodes had finished before their speed was known, so the stalled node's zero was the median, and nobody could take its work. In the simulation it stopped an ordinary restore too | An idle node takes a stalled node's work whatever its speed |
| A coordinator never rejoined after the other two had gone back to older disks and elected a leader without it | Its Raft log has committed entries that the others have replaced. The keepers' log is whole, and no answer was wrong | It [saves its copy and takes a new seat](../cluster/catalog-keepers.md#a-coordinator-that-the-others-left-behind). A narrower case is a known issue |
| Starting an empty catalog warned only of old nodes that the coordinators cannot reach | Refused nodes go on acknowledging writes too, on purpose, since theirs may be the real cluster | The warning says so |

Having other nodes read the one file, as in a restore, would have been cheaper than the move. But a verifying node knows no peers, and could not copy the file from one that found it intact.
Two nodes behind the same bad cache can still fail a sound table.

## What held

| Area | Tried | Runs |
|---|---|---|
| File checks | Flipped, inverted, cut and swapped files: at random, for some nodes only, for all but the first reader, at one of two mirrors, and for good. Each `--ready-copies` and `--source`, crashes in mid-job, plain backups and encrypted recovery points | 60 jobs on 3 to 6 nodes. A build that accepted any fingerprint was caught in its third restore |
| The catalog | Coordinators emptied, rolled back or crashed in any mix, beside a lagging, emptied or rolled-back keeper and a change in flight. Starts in random order, with concurrent, interrupted and needless recoveries, forced or not. Disks from before an upgrade. Clones of all three coordinators, used beside the originals | 62 disasters, and 6 sets of clones |
| A lost cluster | Every command against empty coordinators and empty nodes; `up` after such losses; old nodes that return to a new catalog which has reused their names or an address | None denied a table, and neither catalog's data reached the other's disks |
| A new cluster | The third release's steps and credentials, read-only, in random order | Serves with no further command. A start after the first hour was not tried |
| Late replicas and refills | A node emptied, rolled back, removed or away between the passes, then crashes, pauses, cancels and drops, under writes of 10 bytes to 60 kB | 45 restores, each compared key by key |
| Groups that begin asleep | A shard's first write while a member is paused, cut off, emptied or about to be rolled back, and then a read at that member | 18 restores |

## Wrong guesses

- That a moved replica which had loaded from the backup would hide the loss of a shard's only copy, although it cannot lead. It counts as a copy only once it votes.
- That two catalogs under one authority would mix their Raft messages, since both begin with the same shard and replica ids. They did not. A refused node does pass requests on, by the table's name.
