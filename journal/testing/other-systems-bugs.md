# Other systems' bugs, tried on Longshore

## The problem

Our own tests share our blind spots. The bug reports of CockroachDB (crdb), TiDB's BR (br), TiKV, ScyllaDB, Vitess,
YugabyteDB (yb), FoundationDB (fdb), HBase and Scylla Manager (sm) do not. The reports come from our earlier research
notes, and were not read again. Each kind is listed with the test that covers it, or with why it cannot arise. A test
with no package is in `test/e2e`, and drives the real program. The mapping is model-made.

## What the trials found

No trial gave a wrong answer or lost a write. They found these faults:

| Found | Cause | Now tested by |
|---|---|---|
| A node on a full tmpfs was listed with 192 MB free, so a restore onto it would have been accepted | Zero free bytes was taken for "no report" | TestDisksThatAreTooSmallOrFillUp |
| One full disk among five paused a job for good, in one run of two | Work moved only from a node that looked slow beside the others, and they had finished | TestOneFullDiskDoesNotHoldUpAJob |
| A job stuck at 99% for good, in one run of several, after a node was paused | A follower had every file, and waited unwatched for its paused leader to end the answer | TestAPausedCoordinatorAndNodeWakeLate |
| `recover --gone` did not warn of a lost majority while a second node was away | It counted that node as a voter until its empty disk had been seen | TestALostMajority |
| With the catalog waiting for a lost coordinator, `tables` did not say for whom | The listing replaced the cause with its own words, and a refused connection could overwrite it | TestEmptyAndOldDisks |
| With the store down, the job's reason ended in a bare `EOF` | The transport's error was passed on as it was | TestLastingStoreTrouble |
| The planner left a small shard that it could have joined | Merging to an even count made a table whole again, after small shards had been dealt with. The property test had been loosened past the case | plan.TestATableMadeWholeAgainTakesInASmallShard |

Two of our own checks were wrong on a busy machine, where a job may find a node slow. They ignored P5's exemption for
such a node, and demanded three zones at once. They now wait for the refill and the zones, but only if the job names a node.

The first fault was missed by a wrapped file system that was small from the start, and found by filling a real one.

## Wrong data or false success

| Reports | Kind | Here |
|---|---|---|
| crdb#23977, #24083, #87843 | Progress by index, or by a high-water mark | Progress is per shard. TestKillInMidRestore holds one file while others finish, then kills; simulation.TestFaults shuffles commands |
| crdb#98779, #99046; scylla#17733, #17899 | A file that crosses a checkpoint or several shards | Cannot arise: a restore cuts only at file edges (plan.TestShardsTileTheTables). A file is split later: TestAnOversizedFileIsSplitAfterItsRestore |
| scylla#26979 | Nested file ranges | Overlaps are refused: backup.TestBadManifestsAreRefused |
| crdb#109713 | A split inside a row | Cannot arise: a pair is the only unit |
| crdb#101963 | A key equal to a file's end | TestAwkwardData has files with no possible key between them; engine.TestReleaseUpToAFilesLastKey |
| crdb#87305, #103301 | Layers and deletes in incremental backups | Cannot arise: a backup has one layer, and engine.TestForeignTablesAreRefused keeps deletes out |
| crdb#144650, #115709 | A lost flush error; unsynced metadata | load.TestPowerLossAtEveryStep, load.TestDiskTroubleEndsByItself, node.TestAPowerCutLosesNoWrite, and power cuts in `lab chaos` |
| crdb#151050; br#70133 | A lost upload error, or a failed last write | importer.TestStoreFailures, backup.TestStoreTroubleIsNeitherSuccessNorDamage. TestGoSourceTree compares with the source, not the manifest |
| crdb#161317; tikv#7846; br#43768 | Cut bodies, 5xx, a busy reply in mid-range | TestAnUnreliableStore, load.TestBrokenBodiesResume |
| vitess#17063; br#29633 | The last file fails; a bad checksum exits cleanly | TestDamagedFiles checks the exit status for eight cases, three of them in the largest table's last file |
| vitess#19338 | A hash lost on a retry, or empty | An entry with no digest is refused: backup.TestBadManifestsAreRefused. objstore.TestPatientRidesOutErrorsAndCuts retries |
| yb#26800; scylla#22707; br#42924 | Shards split or move under the job | An unpublished shard is never split. TestShardsSplitUnderLoadBesideARestore, TestADeadNodesWorkGoesToOthers |
| fdb#13665; br#67016 | Names that climb; fields of a newer version | TestBadBackupsAreRefused; TestAwkwardData for table names |
| br#70121 | Data changes between verifying and resuming | Clients are refused: TestAPollingClient. The disk is changed: TestLocalDamageInMidRestore. The backup is: TestABackupReplacedInMidRestore |
| br#68709 | A stale checkpoint reuses a dropped table's id | TestATableThatIsBeingRestoredCannotBeChanged, TestCancelKeepsOnlyReportedTables, TestTheCatalogIsRebuiltFromOneSurvivor |
| br#33387 | Old delete markers hide restored keys | Ids are never reused. TestCheckARestoreAndSwapItIn |
| br#58168 | A restore overwrites a table | TestRefusalsChangeNothing, TestRivalJobsNeverShareAName |

## Staged files and repeated orders

| Reports | Kind | Here |
|---|---|---|
| tikv#9496, #18335; hbase#8380 | An ingest or download sent twice | Orders are states, not calls. load.TestLateOrdersNeverTouchATakenLease, engine.TestLateLoadCannotTouchTheNextOwner, TestAPausedCoordinatorAndNodeWakeLate |
| tikv#15053 | A staged file deleted before Raft applies it | Cannot arise: no load goes through Raft. Nearest: node.TestAFounderMayMissTheSeal |
| br#50633; tikv#18604 | Staged files outlive their job | TestFailedJobsLeaveNoBytes, TestCancelAtAnyMoment |
| vitess#4821 | Half a copy is taken for a whole one | TestKillInMidRestore, replication.TestACrashDuringInstallLeavesABrokenReplica |
| crdb#148088 | Clean-up sticks for ever | TestCancelAtAnyMoment kills the leader after a cancel |
| fdb#13339; br#53724 | A completion is lost when the placement service restarts | TestKillInMidRestore, simulation.TestFaults |
| br#50232, #50665 | A resumed job refuses its own names or split keys | TestKillWhileThePlanIsWritten, whose kill races with the plan and may miss it |

## Imbalance and slow tails

| Reports | Kind | Here |
|---|---|---|
| br#1374 | Splits at both ends of every table | TestSixtyFourThousandTables, TestAHundredTinyRestores, TestDroppingNineTablesInTen |
| crdb#35907, #81247, #146083; br#27231, #37549, #30425, #1400 | Scatters fail, repeat, race or use stale counts | Cannot arise: placement is computed once, and shards are born in place. Most tests check P5 on the real leaders; simulation.TestEveryJobOfASeriesEndsWithinP5 |
| crdb#15861, #15946 | A restore queues behind rebalancing | TestRestoreIntoABusyClusterThatHasJustGrown |
| crdb#23509 | An empty node gets most of a job | **Applies.** Counts end within P5, but the job runs at that node's pace; see [placement](../restore/placement.md) |
| crdb#15205; br#50566; tikv#16491 | One slow node; a false sign of one | simulation.TestSlowNodeLosesItsWork, which also demands no moves without one; `lab bench slow-node` |
| crdb#146584; fdb#13867 | A fixed pool of workers or queue of moves | Cannot arise: nodes pull their own work, and a restore moves no empty shards |
| sm#4556; scylla#25714 | Tiny batches against real latency | pace.TestWindowFillsTheBottleneckWithoutFloodingIt; the benchmarks' store has latency |
| tikv#18846 | A slow body is taken for a stalled one | By hand: 504 kB in two files, at 5 kB/s a connection, took 19 s with no retry or hedge |
| tikv#18452 | A burst of ingests | engine.TestConcurrentAttachesShareAnIngest |

## Memory and bookkeeping

No test bounds the heap. The benchmarks report each process's peak.

| Reports | Kind | Here |
|---|---|---|
| crdb#102722 | Unbounded open readers | A table's files never overlap. engine.TestReadersShareFewDescriptors |
| crdb#99867, #98576, #73376; br#51621, #59835 | A reader outruns the disk | load.TestASlowDiskHoldsTheStoreBack, parallel.TestResultsComeInOrderWithinTheWindow |
| crdb#86470 | One message lists every file | The manifest is paged and spooled: backup.TestSelectionReadsOnlyItsPages, `lab bench plan/300tb` |
| crdb#48085 | Heartbeats pile up behind a stalled disk | Beats are per pair of nodes. replication.TestLosingTheLeader stalls a disk under one group; **not tried** with many |
| crdb#170669, #171338, #173100 | One record or transaction holds every table | TestKillWhileThePlanIsWritten has 100,000; simulation.TestBookkeepingIsLinear bounds the largest write |
| crdb#67523, #101053; br#50767, #56866, #66821, #57962 | Work that grows faster than the tables | simulation.TestBookkeepingIsLinear, `lab bench many-tables/...` |
| crdb#69207; br#50289 | Large statistics or schemas | Cannot arise: a table has a name and three totals |

## Idle Raft groups

| Reports | Kind | Here |
|---|---|---|
| crdb#9446, #46699, #125266 | A dead or lagging member keeps groups awake, or stuck | replication.TestGroupsSleepEvenWithAMemberDead |
| crdb#51894 | A blip wakes every group | `lab bench many-shards` times a failover; **no test** counts the groups that wake |
| crdb#104212, #19355 | Leadership cannot return to a restarted node | TestADeadNodesWorkGoesToOthers and TestEmptyAndOldDisks wait for P5 on the real leaders |
| crdb#130938 | Idle leaders are deposed | replication.TestGroupsSleepEvenWithAMemberDead, replication.TestAPartialCutDoesNotUnseatTheLeader |
| yb#2418 | Full reports outlast their timeout | session.TestOnlyTheLatestChangesAreSent |

## Trials by hand

One run each, on a shared 32-core VM with a load average of 100 to 270. The backup had 303 MB in 200 tables.

| Trial | Result |
|---|---|
| `--rate-limit 5MB/s`, then `job limit` to 15 and 2 MB/s; 6 nodes; the store's counter over 8 to 10 s | 4.99, 14.96 and 2.00 MB/s; 2.05 in the first 2 s after the cut |
| `--rate-limit 40MB/s`; store bytes over the whole job's time | 39.4 MB/s over 23 s with `--source store`; 36.1 over 8.7 s with `auto`, where start-up and verifying weigh more |
| `--first` on the largest table, a quarter of the bytes, at 20 MB/s | Ready after 5.8 s, against 16.9 s without; its bytes alone need 3.8 s |
| `job first` on a table of that size, in jobs of about 16 s | Ready about 5.5, 7.4 and 8.6 s after the command. We guess that its shards, placed with no such wish, lie unevenly |
| A node's and a coordinator's tmpfs filled in mid-restore, then kill -9 and a start while still full; 3 nodes | The job paused and named the node, and a put and a get worked. Both processes waited. With space freed, the job succeeded and `verify` agreed |
| One of 6 nodes killed with no job running | 138 s later its 175 or so replicas were on the others, 120 s of which is the wait before repair |
| 10,000 times `table create` | One shard |
