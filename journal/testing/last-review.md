# The last review

A model that had written none of it read every commit after 546b725, up to 48ed70a, against [the promises](../../docs/promises.md). It tried its suspicions as
scripted tests on real nodes, and in the simulation. It ran no chaos seeds and no benchmarks.

## Findings

| Finding | Shown by | Outcome |
|---|---|---|
| With one disk wiped, one replica waiting to vote and the only holder merely away, a shard was called lost, with the advice to drop its tables. It serves again when the holder returns | `TestAShardWhoseOnlyCopyIsAwayIsNotLost`, and real nodes | Fixed |
| A node that kept crashing was never away long enough, nor up long enough to be measured. Half the tables came at step 634 to 713, against 516 before the new patience | Simulation: 12 nodes, 120 tables, four rhythms | Fixed: absences add up. Now 504, as for a dead node |
| A node that was still slow kept the replica of its new trial if it then said that it was waiting. At 1% speed the job took 1,621 steps for 903, and at a standstill it never ended | Simulation only. A real node needs a rate limit or shared downloads for this | Fixed. Both take 903 |
| A backup imported without the right to delete stayed marked as unfinished. With its root set aside, the next import deleted it | `TestABackupMadeWithoutTheRightToDeleteIsNoLeftover` | Fixed, unless the store forbids overwriting too. The manual says so |
| Without the right to list, a lasting denial of data files fails their tables, where the promises said that the job pauses | Reading | The promises now say so; the behaviour stays |

## Where nothing was found

- **The late voter.** It is silent until a member speaks to it, and that member's roster sends it into [recovery](../cluster/old-disks.md). Its list of witnesses comes from a confirmed leader.
  Four scripts rolled a disk back to before a split or a seal, with the other holder down. None answered before that holder returned, and none lost a write.
- **Import's sweep** takes only marked attempts, and only after its own root has landed. A user's files and a `backup` job's have no mark.
- **The read-back** was compared with Pebble's `ScanInternal` and `newPointIter`. Any other record in the span, any odd key and any error send it to the clients' iterator.
  Like the old one, it scans, and so proves nothing about seeks through a file's index.
- **Direct writes** changed only in where their buffer comes from, which stays mapped while it is in use.
- **The lock on names** is taken after the planning lock, and never under the catalog's. A cut waits for no table change. A try can hold changes and new restores up for 30 s.
- **The crash in an install** came last, and was only read: its floor, its new term, and a half, a merge or a load beside it. A coordinator's was tested later, and has a fault: see the end.

## Existing tests that changed

| Test | Change | Verdict |
|---|---|---|
| `TestASnapshotSkipsASplit` | Demands a running half, not a broken one | As strict: it follows the new behaviour, with the same checks of data |
| `TestACrashDuringInstallLeavesABrokenReplica` | Replaced by `TestAJoinerOutlivesACrashInItsInstall` | As strict: the same crash, and the group must now become whole with its data |
| The importer's tests | Their store can list and sweep | The same inputs and assertions |
| The simulation's nodes | May say that they wait, as real ones now do for a paused job | As strict; no story's seed or limit changed |
| `TestChecksumAtEverySize`, the engine's model | Two more sizes; the read-back is compared too | Stricter |
| Chaos runs | Every run and process is searched for damage, excused only from a fault's start | Stricter |
| `BenchmarkLoad` | Reads back as the loader does | The same check; its figures are not comparable with earlier ones |
| The `store-bound` benchmark | Shares its set-up with a new one | Unchanged |
| The replication tests' `eventually` and `putLong` | The minute leaves out oversleeping | **Looser in time**: about 71 s at a load average of 200, with no bound of its own. Assertions are unchanged |
| `TestReadsAndWritesThroughAnyNode` | Real folders, a minute for each call, and ten tries once a node has been silent | **Looser** after a silence. Three ordinary runs logged none |
| `TestARolledBackDiskIsNeverBelieved` | Under a later term the replica may run, if its pairs then equal the others' | **Looser** after an election, rightly: a new leader has no record to catch it by |

Afterwards the first two looser changes were taken back. The third test now repeats the rollback after an election, so it again ends only on a broken replica.

A third model crashed a coordinator in an install (`TestACoordinatorOutlivesACrashInItsInstall`). It keeps its seat, and if it had not yet saved the checkpoint, the group outlasts a lost disk too.
**One fault is open**, and the test leaves its case out: with the checkpoint saved, a second disk lost and the holder's power cut, the catalog stayed down in 5 runs of 5. The holder forgot its last commit,
so `goesBack` refuses its snapshot (index 40, against a checkpoint at 41), and it can commit no more alone. The holder keeps every entry. Reading `SetEnd` and `OtherEnd` found no fault.
`TestARolledBackDiskIsNeverBelieved` is still a little looser than at 546b725: it excuses any number of rollbacks that end in a later term with equal pairs. The other two looser changes are wholly undone.
