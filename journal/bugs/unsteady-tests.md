# Tests that failed now and then

Each was treated as a fault of the product until it was shown not to be.

## `TestWithoutWitnessesAWriteNeedsEveryMember`

- **How it showed.** "never happened: a read", on a machine with a load of about 90. On one core beside 14 busy loops it failed 1 run of 6.
- **Cause.** The test's beat was 40 ms, so a stall of 200 ms made the leader step down. The test had just removed one member and the witnesses, and in that state an election
  [rightly waits](../../docs/promises.md#one-absent-machine): nothing can prove the two voters' disks.
- **Fix.** The test runs at the product's own beat of 500 ms. Its steps and assertions are unchanged. It then failed 0 runs of 6 under the same load.

## `TestReadsAndWritesThroughAnyNode`

- **How it showed.** In CI, all three nodes reported their own disks as stalled during a put of 2 MiB, and the put's outcome was unknown.
- **Cause.** Pebble's file system in memory copies a whole file at each sync, and under the race detector that took seconds. The nodes' verdict on such a disk was right.
  This is by the log and a profile; on one core beside 8 busy loops the test passed 5 runs of 5 both before and after.
- **Fix.** The test has real folders, as replication's tests of long entries do. Nothing is repeated, and the assertions are unchanged.

## The node's tests in one process

- **How it showed.** On a busy machine `TestATableIsHiddenUntilItIsReported` timed out in a read, and `TestLeavingReplicasThatMissedASplitStillVote` never saw one node's reports.
- **Causes.** CI meant to give each package eight cores, but ran 32 tests at once in each: over a hundred nodes in one process under the race detector, which then stalled as a whole for seconds.
  In the second test a node had reconnected after such a stall. By its log, the late hello of a session that it had given up replaced its reports in the stand-in for the catalog, which then kept the live session open. The real coordinator ends it.
- **Fix.** CI runs eight tests at once in a package, which made this one faster too (70 s against 90 s). The stand-in ends a session that has been replaced.

## `TestABackupIsAJob`

It failed once in CI: a backup succeeded after the test had removed one of its objects. No piece was complete at that moment, so by reading the object was one that no root names; this was not reproduced.
The test now removes a file that the stored pages name.

## `TestALeaderThatCannotBeReplacedServesReadsThroughAStall`

- **How it showed.** "never happened: a read" in CI, with the disks of the leader and one follower stalled. With 24 copies at once, most runs hung.
- **Cause.** If the leader's stall was noticed a few milliseconds before the follower's, the others began an election, which deposed it and could not end. Followers then serve the reads, but the test asked only a leader.
- **Fix.** The test was wrong, and is now two. The first stalls the leader last, and makes the same demands. `TestReadsGoOnWhenALeaderStallsTogetherWithOthers` keeps the old order, adds a case that forces the election, and reads at any member. Both passed 192 runs of 192 under that load.

## `TestOneFullDiskDoesNotHoldUpAJob`

- **How it showed.** "node-4 holds 6 leaders", once, on a busy machine.
- **Cause.** By its log, the cramped node noticed its full disk 0.55 s before the job ended, and gave up its leads just as the test read the cluster's shape. P5 is promised at success, not across a later fault.
- **Fix.** The job's last file is held until `status` names the full node. The demands are unchanged. The five-node form shares these steps.

## Four tests on a machine at a load of 180

`TestARebuiltCatalogKeepsABackupThatItDidNotSeeSucceed`, `TestABackupWaitsForItsFolderAndNeverMakesItAnew`, `TestRetriesOfAHiddenTableSpareTheLeaderAndAreNeverStale` and `TestWaitersShareTheNodesCalls` failed in one run.
The first one's logs show the whole machine standing still for two minutes, and the second ran beside it. Those two were not changed.

The other two were wrong, and the first guess, that the machine alone had starved them, was incomplete. `TestWaitersShareTheNodesCalls` began 4,000 calls at once, which kept its own process silent for over 2.5 s.
The pool then rightly replaced the connection, and the test, unlike the client, does not call again. The same burst made its neighbour's node miss the 1 s after which a look-up rightly goes to the leader.
With six copies on two busy cores they failed 10 and 9 runs of 12. The first now begins its waits a hundred at a time, and checks that all have begun; the second lets the node take its time. Their demands are unchanged.

## Tests that wanted more CPU than they had

- `TestAFailedReadOfTheLogBreaksNoReplica` gave up once at a load of 150, while its replica was still catching up. It writes 12 MiB to disks in memory, which copy a whole file at each sync. It now has real folders, and the same demands.
- The chaos package ran a cluster for every four cores, as if it had the machine to itself, and under the race detector each fills four. `frozen disk` [fails on fewer](restore-waits-for-routine-measurements.md). The package now keeps to its quarter of the machine. No trial's limits, timing, workload or seed changed.

CI's failures of `TestTrials/broken_path` and `TestADenialWithoutTheRightToListPausesTheJob` were bugs of the product: [a measurement that queued](restore-waits-for-routine-measurements.md), and [a stall that hid a denial](stall-hid-denial.md).

## Tests that were stopped for 3 s at random

Most of `test/e2e`, and the packages that use real time, ran on four crowded cores while a script stopped the test's process, or all its processes, every 10 to 45 s.
That found two bugs of the product, in [a clean stop](clean-stop-cuts-off-a-late-write.md) and in [declaring a coordinator gone](live-coordinator-declared-gone.md), and one wrong test.

`TestAGroupServesAfterAPowerCutWithoutOneMember` waited for good. A host tries a witness's claimed address once, and a node repeats its claim with each attempt to reach a coordinator, but the tests claimed once.
Cutting a host off during that try gave the same wait. The tests now repeat their claims, and their demands are unchanged.

This one failed too, while its process was starved of CPU. Six others are [below](#six-tests-that-failed-on-starved-cores).

| Test | Why |
|---|---|
| `TestABrokenReplicaWithTheLongestLogBlocksNoElection` | It allowed 10 s for an election, from when it was expected to fail, and failed about 10 runs of 24 beside busy tests. Run without them, 80 elections took 1.0 to 1.6 s. Its bug is that none ever ends, so it now waits like any other test: it passed 10 of 10 on two crowded cores, and still fails with the bug put back |

## Six tests that failed on starved cores

All had failed under the race detector. None showed a bug of the product. The first two did not fail again beside busy loops or with stops of 3 s, so their suspected triggers were forced.

| Test | Cause | Now |
|---|---|---|
| `TestNoWriteIsAcknowledgedThatTheOriginalOfAClonedWitnessCouldLose` | A witness that answers late is withdrawn from the disk's list. It can then prove nothing, so the disk rightly does not wait for it. Withdrawing one just before the cut fails the old test | It cuts the three off at a moment when all are listed, and passes with that trigger. It still fails if any three witnesses may hold a stamp |
| `TestLeadFollowsTheLeader` | It took a spell that began during its writes for the one after the cut. A handover during the writes fails the old test | It looks at who works after the cut, and allows one spell a term. It passes with the handover, and fails if work outlasts the lead or begins twice |
| `TestAFrozenShardServesAgainWhileTheCatalogIsDown` | Its 10 s went on while its process stood still. With stops of 6 s it failed 1 run of 8 | The same 10 s, counted in the ticks that its process sees: 0 of 8. `TestAFrozenShardWaitsFourSecondsForTheCatalog` checks the wait in fake time. Both fail with a wait of 11 s |
| `TestAFollowerLoadsALargeFileCold` | Pebble's file in memory grows a byte at a time, and the race detector checks each. That made each wait 2 s on a shared core, and the test took up to 67 s beside busy loops. It did not fail again | Real folders, on which each wait takes 0.2 to 0.5 s. Its limits are unchanged |
| `TestNoSpoiledRequestBreaksABackup` | About 280 trials shared 4 minutes, and need 143 s of a whole core, or 400 s of a shared one. Also, an import that ran out of time counted as a proper failure | Each trial has a minute, of which the slowest needs 4 s, and one that runs out fails the test. Their sum has no limit of its own |
| `TestABackupWhoseFolderIsGoneNamesAStepThatWorks` | Not reproduced, in over 20 runs with busy loops or stops. It needs 19 s of its 4 minutes, 15 of them for a cancel that waits for the folder. On the most crowded core it took 129 s | Unchanged |

**Dropped.** A minute for the frozen shard, and 4 minutes for each command of every test of backups, were tried first. Both were only looser.

## Two tests of refusals that read the clock

They now count the store's refusals, which slow down with the cluster.

| Test | Was | Now |
|---|---|---|
| `TestADenialWithoutTheRightToListPausesTheJob` | The job names the denial after 30 s | It does after 1,700 denials, which take 32 s on an idle machine |
| `TestManyArchivedFilesHoldUpNoOtherTable` | The other tables open within 20 s | They open within 40 tries of any archived file, which an idle machine makes in about 18 s. It needs 18, and 29 under the race detector on a crowded core. Deferring after 22 s fails it |

Retries follow timers, so a machine that is slower still could use up the 40. Separate limits on downloads and probes were tried first; together they allowed 40 s, and deferring after 22 s passed once.

## `TestABurstOfHeartbeatAnswersCausesOneAppend`

It counted no append, once in a full run beside other load, and in about one run of a hundred on starved cores. The test had two faults of its own. It took a greeting from the other follower for the leader's marker, and stopped counting early.
And an acknowledgement that was still on its way ended the probing that it had set up, which an injected one showed. The second was guessed first, and mending it alone was not enough. It still demands exactly one append.

## `TestSixtyFourThousandTables`

- **How it showed.** "there are 86 shards, and the plan had 88", once in CI.
- **Cause.** The plan's first 14 shards hold tiny files. Thirteen have 1 MiB of pairs in 4 to 8 MB of files, and take about 0.5 MB once their nodes have rewritten them.
  The catalog keeps the planned size until a leader measures the shard, which it does after a write, a restart, or a snapshot that fills its replica. The shard is then small, and merges, as P4 says.
  Restarting the cluster after the restore took 88 shards to 78, through 86. That run's logs were not kept, so the snapshot is by reading.
- **Wrong guess.** That a node was absent when the job was planned. Eleven nodes give 84 shards.
- **Rejected.** Planning by the rewritten size. The planner cannot know how well the files compress together, and shards with twice the files would even out the load less well, only to save a few merges.
- **Fix.** The test demands that the job makes exactly the plan's shards, that none is added, and that none is small or gone unless it or its left neighbour was rewritten. It passes with the restart put in.

## Tests of reads without a leader

`TestFollowersServeReadsAfterTheirLeaderRestarts` and `TestFollowersServeReadsWhileNoLeaderCanBeElected` each failed once on starved cores. At a beat of 40 ms, false alarms had caused elections,
so that `b` lacked an entry that `c` had, and rightly served nothing. They and three like them now use the real beat, with the same demands, and passed 8 runs of 8 on those cores.
Stopping the whole process for 0.3 s about once a second failed none of the tests with the short beat, in four runs: it takes uneven starvation.

The real beat was not enough: a leader that is starved for 3 s is still deposed, and these tests have made elections impossible. Seven of them, with `TestStalledWitnessesStillConfirmReads`, now run on a simulated clock (`onSimulatedClock`).
Their steps and demands are unchanged, and the hosts, Pebble and gRPC are real; only the sockets are in memory. Undoing either fix fails them as before. The package's own simulation was not used, since its stalled disk runs no rounds at all.

## `TestARequestDoesNotWaitForAllBackgroundWork`

It failed once in a full run on a crowded machine, and then 18 runs of 9,307 at a load of 150. It judged the median of 21 requests, which one burst of contention can move. Stopping its process, or pinning it beside busy loops, never failed it.
Judging 201 failed 0 runs of 2,716, but it or `TestBackgroundWorkGoesOnBesideABusyProcessor` then failed once in 180. Both depended on free time, which is earned in wall time.

They now run in fake time. The request's test has no free time, and takes the best of ten rounds; a round fails without turns, and with `runtime.Gosched` in their place.
The least share has an exact test, which fails at half of it, where the old one passed at a twelfth. Another fails if a moment of free time lets the whole queue pass, which the old one noticed in a quarter of its runs.

## `TestADiskWithAMountedFolderCanBeSetAside`

It failed 33 runs of 622 on two crowded cores. It counted the log's files, but that database is open before the disk is judged, and Pebble sometimes compacted three tables into fewer.
The test now opens the log that was set aside, and reads a key from it. It passed 1,027 runs of 1,027 on those cores.

## Two hangs in one run on a quiet machine

- `TestACrashInAnInstallIsNoLostDisk` deadlocked in Pebble's disk in memory. Its `Link`, `ReuseForWrite` and `Lock` take a read lock twice, and a `CrashClone` came in between. The package `memdisk` keeps them apart.
- `TestAFolderThatTheFirstPutIsMakingHasNotGone` spun on 29 cores for four minutes, and a signal found it outside Go's code. We infer that 64 readers of an atomic starved its writer in the race detector.
  Four readers and 1,000 rounds caught the planted bug in 6 runs of 10, against 9, so only the run with the race detector uses four. The quick tier runs the test as it was.

## Fault tests that had been loosened, or that were wrong

| Test | Now |
|---|---|
| The trials allowed 15 s for the promised 10 s | 10 s, and each key is probed by itself, so that a wait for one shard hides no outage of another. `frozen disk` and `zone outage` keep 15 s: they break no path, and their faults may take 10 s to be noticed |
| No path to the store was broken under `--source store` | It is again, and a running job must go on. A new one is refused, as the manual says (seed 880005), and the workload then repeats it without that option |
| `rot`, seed 320159, kept its damage through two background checks | The trial overwrote a fixed place in a pack, and in 4 of 74 later runs those bytes belonged to a file that was no longer in use. That run's disks were not kept. It now asks the engine for a file in use |
| `zone outage`, seeds 91223 and 340096, had a shard doubled up | On zones of 3, 2 and 2 nodes, 7, 9, 11 or 13 shards force doubling. The check excused that, and stopped excusing at the moment when a split changed the count. The trial now restores more data first, so it has nothing to excuse |
| `small disks` passed with a node that could not start on its full disk | The lab's file system ignored preallocation, so the reserve held no blocks. It now holds them, and the node must join again |
| `TestANewSet` allowed a rewritten file's bytes in any two packs | It allows them only in a pack that is shared with an attached file, which is how it was seen, in 1 of 120 runs. No pack had leaked |
| `TestACoordinatorOutlivesACrashInItsInstall` left out a lost disk after the checkpoint was saved | It has that case, which passes |

## The changes to tests that came with the fixes

These verdicts are by an independent reading of the tests, of every change to an existing one and to the promises from e3ed29e to 3c2bac3. Those that are not listed were judged as strict, or soundly replaced, by reading only.

### Easier, and strict again

| Test | What it had lost | Now |
|---|---|---|
| The simulation's expired certificates | Any end of the job passed, even a failure. The 10 minutes were gone, and the tables were an eighth of the size | All three are back, and it passes. The pause is right where over a fifth have expired, since P5 cannot be met. Leaving those nodes out of the mean fails it |
| The spell that loses a zone | Three reboots had become three restarts of a process, and one late reboot | It has three of each, and 6,000 seeds pass. Its reboots still begin only after 4 s: without that pause 20 of 748 seeds fail. That is [an open bug](shortfalls.md), and `TestMachinesMayRebootInTurnAsAZoneIsLost` keeps the old form |
| `TestManyArchivedFilesHoldUpNoOtherTable` | Its 20 s had become 3 minutes | 20 s, of which it needs under 2. Deferring after 30 s fails it |
| `TestCorruptLogIsSetAsideAtTheNextOpen` | Rot from before the open | `TestALogThatRottedWhileClosedIsSetAside` has that case |
| `TestABadSectorIsRepairedAfterEverythingHasCrashed` | The coordinator's case and the wait for repair, when it was marked as failing | Both are back |

### As strict, or changed for a sound reason

| Change | Why |
|---|---|
| The real beat in `TestAGroupGoesOnWithoutOneFullMember` | Its watch lasts 25 beats either way. It fails if a full member is sent the put, leads, or is never resumed |
| The same in `TestAStoppingHostHandsOverAndTakesNothingBack` | It fails if the lead goes back. It misses a stop that does not wait for its handover, as it did in 9 runs of 10 at the old beat, so `TestAStoppingHostWaitsForItsHandover` is new |
| Proxies in a process of their own, in `test/e2e` | The faults and demands are the same. A stall of the test's process had cut every path at once, which P12 does not cover |
| `TestAReadOutlivesTheLastFollower` | Its round has no timer, so only the change of members can end it. It fails if that change is ignored |
| A simulated disk is repaired once it has stored that | A node stores it within about 0.2 s after its replicas have recovered, and until then a crash leaves the disk old. Without the condition 8,000 seeds also pass, so it excuses little |
| 15 s in `frozen disk` and `zone outage` | They never had less. With 10 s, 1 of 10 and 1 of 9 runs failed on a busy machine: a node that kept falling silent was noticed after 10.4 s, of the promised 12, and a put spent two tries of 4 s at a frozen leader and a third while its shard was moved and merged |
| The cloned witness's test demands a refusal, and rolls no disk back | `TestAReplacedWitnessProvesNoOldDisk` rolls it back. Both fail if any three witnesses may hold a stamp |
| The test of a clean stop gives the restarted witness witnesses too | It still fails if the stop makes none sure. Its form with reboots is marked as failing |
| A file that is denied without the right to list pauses its job | The store answers alike for a missing file and for a denial that passes, so the two tests contradicted each other |
| Tests of damage in `load` start a peer; `checkZones` ignores room that a later move makes; the read-ahead's test ignores small scans; two tests inject ENOMEM for EMFILE; an empty `log/` is accepted; unsent replies have twice the room; `TestManyLeadsAreSpread` measures before the balancer acts | Each follows a new rule, or mends the check. Judged by reading only |
| The promises | They are stronger by one assumption, and by one wait that is now a known issue. That a witness and its clone count as one old disk follows from the assumption on clones; that a removed node and its successor do is new |

### What the reading also showed

- The spell restarts a node once the hosts' own state says that it may, so it would follow a slower product. `TestNodesMayCrashSoonAfterEachOtherWhileAZoneIsAway` now holds that to the clock, and fails if witnesses are called a fifth as often.
  At first it allowed 3 s and 4 s where the promises say about a second, which hid [a bug](restarted-witness-found-late.md).
- New spells give `TestSeedsThatOnceFailed` other histories, so its older seeds no longer replay what they name.
- One run of the trials found [a bug in writing to a folder](first-put-finds-its-folder-gone.md).

## Two tests that assumed a fast machine

- `TestReadBackSeesWhatAClientWould` expects attached files to be read directly. After 2 s the janitor rewrites what is left of a half-dead pack, and then none are attached. A pause of 4 s failed two of its cases; the test now stops the janitor. With the janitor's delay at 1 ms, no other test of the engine failed.
- `TestAGroupGoesOnWithoutOneFullMember` compared applied indexes just after a put, which is answered before a status shows it. The full member had not been sent the put. The test now waits for that status first.

`TestANodeThatRestartsWhileTheCatalogIsDownTakesPart` failed in 10 of 141 runs on a busy machine. Its fake catalog made the table need the revision of its publishing, which a follower could miss as the catalog went down.
The test now gives it the shard's gen, as a real catalog does, and passed 192 of 192.

## Two tests that had to win a race

Both failed with twelve clusters on six crowded cores, and the product was right in both. With the race forced in a patched build, each old test fails and each new one passes.

| Test | Cause | Now |
|---|---|---|
| `TestTheFourthReleaseReadsACheckpointFromAfterARecoveryInMidUpgrade`, 2 runs of 4 | After `recover --shard` it waited for a `status` without problems. But two nodes had saved their unused copies, which a leader reports for good once it has known of them for 3 s | It allows that one problem. The other tests that name `--shard` pass with no such delay |
| `TestWithoutAZoneNodesRestartInTurnWithOrWithoutTheCatalog` | It waited for each process to log its witnesses' proof. A node without replicas counts as repaired within 0.2 s of hearing from the catalog, and then needs and logs none | For such a node it waits for the catalog. Coordinators and the shard's members must still be proven by witnesses, among them those nodes |

## Tests that still need their share of CPU

These are unchanged.

- `TestAFailedReadOfTheLogBreaksNoReplica` takes 27 s of CPU under the race detector, two thirds of it outside Go's code. It failed again at a load of over 150, where opening a disk took 34 s of its minute.
  Four copies on two cores passed 36 runs. With less data, the log's cache of 4 MiB could hide the failed read.
- The set-up of `TestOpenTablesOutliveANodeAndItsDisk` must pause its job before a rate limit lets the second pass end. With the race detector on crowded cores, 7 and 24 replicas were still late.
  Holding files back was not tried: the store cannot tell the passes apart, and a late replica that it fails is copied from its leader.

Two more failed once each beside a load of 170 to 210, and are unchanged too. `TestANewSet` was still making progress at its limit of three minutes.
In `TestTrials/broken_path` a key did not serve for 10 s, while all reads took 1 to 3 s on average, and no process logged a fault.

## Moved to a simulated clock

About two thirds of `test/e2e` now run [on a simulated clock](../testing/whole-system.md), where load cannot fail them. Among them are `TestOneFullDiskDoesNotHoldUpAJob`, `TestOpenTablesOutliveANodeAndItsDisk`,
the two tests of refusals and `TestWithoutAZoneNodesRestartInTurnWithOrWithoutTheCatalog`. The simulation's lasting faults replace `TestTrials/broken_path` and `TestTrials/frozen_disk` in CI.
The tests of `replication`, `node`, `engine` and `backupjob` on this page still use real time.

## The race detector crashed on a simulated clock

CI failed a simulation with `ThreadSanitizer: CHECK failed`, as two other tests had before. Each of those had been mended alone, by running it on one thread or dropping it.
The cause is in Go 1.26. A goroutine that meets a due timer of a `synctest` bubble runs it at once, and all of a bubble's timers share one context of the race detector, which two threads then use together.
Four goroutines that wait for `time.After(0)` in a loop crashed in six runs of six.

| Option | Verdict |
|---|---|
| One thread for every raced bubble | It needs an edit in each test, none could be parallel, and the product sizes its work by the count of cores |
| Repeat a test that crashed so | It hides real crashes |
| Overlay two lines of the runtime, so that a bubble's timers use their thread's context | Chosen, for every raced check. The loop passed six runs of six, and a planted race between a timer and a goroutine was still reported |

## `TestGroupsAreReplacedAtOneMomentUnderFaults`

- **How it showed.** It failed once in CI, in the check `servers`, and the end of CI's output had only its name.
- **Cause.** By its log, a restore was refused since "the disks are too small". The machine's disk had been filled to about 79% by other files, and `TestLarge`, which ran beside it,
  took it past 85% for a moment with its 5.5 GB. The product was right, and any test that began a restore just then would have failed.
- **Wrong guesses.** A data race, or tables that did not change at one moment.
- **Rejected.** Running `large` alone, since its own restores meet the same limit. Giving the tests' nodes a made-up disk size, since these are the tests of the real one.
- **Now.** The test is unchanged. CI says how full the disk is at each stage, and ends with the failed tests' own errors.

## A source's put met another cluster's fault

`TestAStandbyOpensExactlyOnePointUnderFaults/3` failed once. The fault that forgets connections covers the whole network, and struck while a put to the source was under way. Its outcome was rightly unknown, but the test took the source to be free of faults.
The source's puts and deletes are now repeated once after that answer, and only once the network has forgotten its connections. The faults and all checks of the standby are unchanged.

## A count of requests stood for a count of objects

`TestOneProtectedObjectKeepsNoOther` failed once, with 1,000 requests where it wanted 999. It counted every request that reached its port, so a repeated delete would do that, and so would a stray request of another test. Which of the two it was is not known.
It now checks by name that each of the other objects was deleted, and no further one, and allows a few repeats.
