# A newcomer's review

A model that had written none of the code read it for wrong results, loss, leaks and hangs under default settings. Every
finding came from reading; none was first seen on a running cluster.

**Read**, without their tests: `catalog`, `health`, `restore`, `balance`, `coordinator`, `cut`, `upload`, `node`, `engine`,
`load` (but not `pace`), `manifest`, `objstore`, `route`, `export`, `backup` and `client`, with the promises, most of the manual and
part of this journal. **Not read:** `replication`, `quorum`, `trust`, `ui`, `local`, the lab, and most of `rpc`, `plan`,
`importer` and `cli`. Of the libraries' sources only Pebble's format versions were opened; the uses of gRPC, Pebble, the AWS SDK and
S3 were otherwise judged from memory of their behaviour.

## Found and fixed

| What went wrong | Now | Test |
|---|---|---|
| `backup --id X` exited with 0 after X's backup had been deleted, and `restore --id X` after X's tables had been dropped | Refused. A backup's record keeps its root's digest | `TestAnOldSuccessIsNotRepeatedOnceItsResultIsGone` |
| `export \| import`, as the help suggests, made a valid backup of a part if the export failed midway | A failed export ends with a line that import refuses | `TestImportRefusesAnExportThatFailed` |
| A shard marked lost kept the mark if its disks came back with no order pending, so a later drop or rename did not wait for its fence | Marking is an order, and settling it clears the mark | `TestAShardThatComesBackIsNoLongerLost` |
| `table create` succeeded into a shard that had lost its majority | The table gets a new shard | `TestNoTableIsCreatedInALostShard` |
| A listing that outlasted its leader showed healthy tables as unavailable, and could crash the coordinator on a node that had joined since | It ends; the Go client goes on at the next leader | `TestListingsEndWithTheirLeader` |
| Without conditional writes or hard links, a backup stored every file, then failed to write its root for ever, too late to cancel | The trial write at the start is conditional, and a 501 is not retried | `TestAStoreWithoutConditionalWritesIsRefused` |
| Reports and catalog entries were bounded by count only. Hundreds of shards that each name thousands of missing files could pass the limits of 20 and 17 MiB, in every new session or under every new leader | Bounded by size too | `TestLargeReportsFitInMessages`, `TestMuchDamageFitsInTheLog` |
| Under a rate limit or with shared downloads, a node that could not read the store counted as waiting for others, and kept its work | It is judged by its rate, like any other | `TestWorkLeavesANodeThatCannotReadTheStore` |
| A replica being copied to a disk that had filled waited for ever, with its repair, drain or job | It moves after 30 s | `TestACopyLeavesADiskThatHasFilled` |
| A node with a damaged piece of a failed job could not be drained or removed | Such replicas move | `TestAFailedJobDoesNotHoldUpADrain` |
| `nodes` showed a cancelled job's store error until the next job | Forgotten with the job | `TestTroubleEndsWithItsJob` |
| Databases were opened at Pebble's newest format. After an upgrade of Pebble, the release before would have set every disk aside as damaged | The format is named | None: the value is the same today |

Each test was also run without its fix, and failed.

## Design

A restore reads top to bottom from the package comment of `internal/coordinator/restore`, then `internal/node/load`. Imports point one way, but
the table in the architecture had several packages in the wrong order and lacked six; it was rewritten and checked against
`go list`. `deadcode -test` finds only two documentation examples. The duplicate finder's pairs outside generated code, as far as
they were looked at, are import blocks, lists of constants and test set-up. By eye, totals were converted by hand in seven places
and a folder synced in a second; each is now written once. The hand-written S3 read is justified in [the store client](../restore/store-client.md).

## What it left

Another model took these up later.

| Left | What happened | Test |
|---|---|---|
| An export that fails before it prints gives `import` a backup of nothing | **The review was wrong:** `import` already refused an input with no records. But trying it showed that a *killed* export often ends between two lines. Of 12 exports into `import` that were ended by `kill -9`, 8 became valid backups of a part. Output now goes out in pieces of at most 4 KiB that end inside a record, and 0 of 12 did. `scan --json` does the same | `TestGuardedOutputIsReadableOnlyWhenFinished`, `TestImportRefusesAnExportThatNeverBeganAndAScanThatFailed` |
| `verify` passes over a table being renamed | It verifies it, by id. It also passed over a pattern that matched nothing if another did, which is now refused | `TestVerifyPassesOverNothingInSilence` |
| A later release's format is set aside as damage | Refused before anything is opened. A file `FORMAT-n` lets a later release say the same of Longshore's own forms | `TestALaterFormatIsRefusedAndLeftAlone` |
| A repeated table change is recognised only among the last 4,096 | Past that, a repeated drop removed a newer table of the same name. A command now carries the revision at which it began, and one older than every remembered token is refused | `TestALateRepeatNeverDropsAnotherTable` |
| Job records are never deleted, and come in one message | The last 1,000 to end are kept, with any that holds tables or objects. They come in pages of 256 KiB | `TestOldJobsAreForgottenAndTheRestComeInPages`, `TestTotalsGoWithTheirJob` |
| A backup whose store goes as it commits cannot be cancelled | It can. It keeps its objects, since its root may yet land | `TestABackupWhoseRootCannotBeWrittenCanBeCancelled` |
| Deleting a cancelled backup is tried every 4 s for ever | The rest grows to 5 minutes. After a day it gives up, and names the folders | `TestDeletingABackupsObjectsIsGivenUpInTheEnd`, of the rule and the record only |
| A resumed backup is not counted | The catalog admits it like a new one, which also keeps two jobs off one URL | `TestAResumedBackupIsAdmittedLikeANewOne` |
| `sleep` and the list of phases are written more than once | Six sleeps and two lists are now one each | |
| From [the independent check](independent-check.md): `up` waits in silence, and counts removed nodes | It says every 5 s what it waits for, with the coordinators' reason or the process's last log line, and names removed processes | `TestUpSaysWhatItWaitsFor`, `TestTheCatalogIsRebuiltFromOneSurvivor` |

Options that were passed over:

- **A closing line in every export** would also catch a cut made further down a pipe, such as by `ssh`. But `import` reads files
  that people write, so it could demand one only after an opening line, and every export would gain two lines that are not pairs.
  The 4 KiB writes cost little: 3.1 to 4.0 CPU-s for 500 MB against 2.8 to 3.7 before, six runs each at a load average near 300.
- **Keeping tokens for a time** only moves the edge, and rests on clocks.
- **Forgetting jobs in order of number** would forget a long job at the moment that it ends, under its `job wait`.

## Rereading the caveats

The same model then reread the README, the operator's pages of the manual, the help of the commands that change data, and what
searches for warnings, limits and "not fixed" found in the comments and this journal.

| Found | Now | Test |
|---|---|---|
| A listing read the live catalog in chunks, so a rename could carry a table past it. `export` and `verify` then lacked the table and exited with 0 | It reads one moment's names. One that breaks off does not go on past a rename | `TestARenameHidesNoTableFromAListing`, `TestABrokenListingDoesNotGoOnPastARename` |
| `backup` and `verify` left out tables that were not restored yet, without a word | Both count them | `TestTablesThatAreNotRestoredAreNotLeftOutInSilence` |
| A credential helper inherited a local process's lock, so a dead process's pid passed for live | The lock is closed on exec | `TestACredentialHelperDoesNotKeepADeadProcessAlive` |
| After a power loss the summary gave too little traffic as the total | It says "at least" when the bytes fall short of three copies. The counts are still lost | `TestTrafficThatFallsShortIsNotGivenAsWhole` |
| After `recover --catalog`, only a file on the survivor's disk said that ids must leap past those of the lost catalog. A crash before that file was written, or another coordinator leading first, would have reused table ids. Found by reading, and not reproduced | The rebuilt roster says so, in the same write, and every member has it | `TestRebuild`, `TestTheCatalogSkipsIDsOnceForEachRebuild` |
| `job cancel` did not say that objects were left | It does | `TestCancelSaysWhatIsLeft` |

The tests of the later format, tokens, old jobs, resuming, renames and the lock were also run with their fixes taken out, and failed.

These stay, as no wrong answer follows from them:

- A killed `import`, a node that dies in mid-upload, and a store that forbids deleting can leave objects that no root names.
- Up to half of a local file can be dead bytes, and a disk that was set aside stays until an operator deletes it.
- `recover` asks only on a terminal. Elsewhere it says what may be lost and goes on, since naming the lost process is the consent.

Also tried:

- **`import` on 33 variants of a sample.** 11 read the same. 12 changed the text of a name, key or value, which is kept byte for
  byte. 10 were refused with their cause, such as a JSON array, a comment or bare carriage returns.
- **The systemd unit.** `systemd-analyze verify` (252) passes for both roles. Its `ExecStart` line ran as written from a release archive,
  for three coordinators and three nodes, as the user `longshore` with `/etc` read-only; a restore succeeded and SIGTERM gave exit 0.
  The machine does not run systemd, so the unit itself was never started, and its restart rules are untried.
- **A stopped cluster as test data.** It stores addresses and URLs, so with real ones its test would dial ports that it does not
  own. The processes run inside the test, under names that only their dialer knows. The first set had a pack shared by a rewritten
  shard and an attached one; the writer now restarts between the two, and checks that each form is really there.

## The design, read again

Another model that had written none of the code read it as someone who must carry it on.

**Read**, without their tests: `trust`, `ui` and most of its page, `local`, `rpc`, `plan`, `importer`, `pairs`, `probe`, `process`, and nearly all of
`cli`, `coordinator` and `restore`. Of the lab, `rig`, the checker and most of `chaos`, `bench`, `emulator`, `links` and `gen`. Then `balance`, `load` but for most of `pace`, most of
`engine`, and about half of `replication`: its hosts, replicas, leaders and requests, but not recovery, elections, snapshots or links.
**Not read:** `quorum`, `cut`, the lab's power-cut file system, and all but a few functions of `catalog`, `health`, `node` and `upload`.
The reading found no wrong answer or loss beyond the four below, which [the audit of the libraries](audit-libraries.md) had left.

### Fixed

Each test was written first, and failed.

| What could go wrong | Now | Test |
|---|---|---|
| A wrong bloom filter in another program's file made `get` miss restored keys | No filter in a backup's file is read | `TestAWrongFilterInABackupFileHidesNoKey` |
| A shard's sums came in one message, too large at some 250,000 tables | `verify` asks for 50,000 table ids at a time | `TestAShardOfManyTablesIsSummedInPartsThatFitAMessage`, which checks the spans and the largest size of their sums; no such shard was built |
| On a store that ignores `If-None-Match`, two imports could both succeed | `import` uses `backup`'s probe, once its input has parsed | `TestAStoreThatIgnoresConditionsIsRefused` |
| An error that quoted a path that is not UTF-8 made `jobs` fail | A job's reason and bottleneck are mended before they are sent or stored | `TestTroubleThatIsNotUTF8LeavesJobsListed` |

Pebble reads no filter on the bottom level, which is where an attached file goes unless something lies under it. So the wrong
filter was seldom read, and so were right ones. The test puts a tombstone under the file. None of these options was timed:

| Option | Verdict |
|---|---|
| Look every key up through the filter before attaching | A scan of every file on every replica, as a file in Pebble's own format can have a wrong filter too |
| Confirm each miss with an iterator | Every miss pays twice |
| No filters in the data database | Reads of written tables would open a block on each level |
| Give the engine's own filters another name | Chosen. Pebble uses a filter only if it knows the name, and keeps the name when it copies a file. The restore does nothing more |

A node's older files only lose the use of their filters until they are compacted, so no stored format changed.

### The design

| Question | Found | Changed |
|---|---|---|
| Can a restore be read top to bottom? | In `restore` and `load`, yes. The coordinator's part was in `submit.go`, `run.go`, `manifest.go` and `probe.go`, with nothing to say so, and `survey` named two things | Those are `restore*.go`, beside `backup*.go`, and the package comment gives their order |
| One job to a file? | No product file passes 400 lines, and one test harness does (433). `lab serve` was inside `lab_chaos.go` | It has its own file |
| Do imports point one way? | Yes | `TestImportsAreAsTheArchitectureSays` reads the architecture's table, so it stays true |
| Anything written twice? | The duplicate finder's first 40 pairs, without tests and generated code, are imports, declarations and a few lines of call set-up. By eye: a sleep in 7 more places, reading a stream to its end in 4, abridging names in 2, opening a store and checking a URL in 2 each, and job states as bare strings throughout | `parallel.Sleep`, `rpc.Receive`, `units.Some`, and constants and `Job.Ended` in `api` |
| Anything dead? | `deadcode -test` finds only two documentation examples. Without tests it also finds `pairs.Writer`, and a search by name `Lease.Clear`; only their own tests used them. Every field of the protocols is named somewhere in the code | Removed, and moved to the tests |
| Anything that a library does? | Nothing that was worth replacing. The external sort, the S3 emulator and the link caps are the large hand-written parts | |
| Where are the pure packages' tests? | In `simulation`, which none of the four said | Each says so |

### Left

- Backup files still carry a filter that nodes do not read, at 10 bits a key. Dropping it would change every generated backup's bytes.
- `load` abridges its reasons with its own limit and separator.
- The fault tests still spell out job states. `rig` keeps its own figures for P4 and P5 on purpose, to share no mistake with the planner.
- `internal/node/load/pace` is also used by `upload`, so it is not quite `load`'s own.
- `pairs.Read`, `links.Host.Dial` and `Rig.UploadDir` serve only tests, two of them in other packages.

## What no review had read

A third model that had written none of the code read the rest.

**Read**, without their tests: `quorum`, `cut`, `catalog`, `health`, `node` with its three packages, `upload`, `lab/powercut`, `replication` but for
`store.go` and `types.go`, and most of `coordinator` again. It found nothing to fix in `quorum`, `node`, `upload`, `replication` or the power-cut
file system. Each fault below lies where two features meet.

### Fixed

| What went wrong | Now | Test |
|---|---|---|
| **A finished backup was deleted.** After `recover --catalog` from a coordinator that had missed the job's end, the job was still copying. It found its cut lost, and swept its files and pages from under the root | A sweep reads the root first, and deletes nothing if that names the job's pages. The job shows as failed, and says that the backup is whole | `TestARebuiltCatalogKeepsABackupThatItDidNotSeeSucceed` |
| **A backup was not one cut.** Its tables were chosen before the cut, and one made or renamed into the selection meanwhile was left out in silence. Beside writers that create a table and then name it in an index, the first backup had the name without the table | Such a table voids the try. Table changes wait for a try under way | `TestACutHasTheTablesMadeJustBeforeIt`, `TestACutIsVoidIfItsTablesHaveChanged` |
| Any create or rename between checking a restore's names and opening its job refused it, and the command began again. Beside four writers that create tables, an 8 MB restore took 1, 6 and 11 s to start. A larger one is open to that for longer | Table changes wait for that step too | `TestARestoreStartsWhileTablesAreBeingMade` |
| `verify` summed a table that was dropped meanwhile as empty, and exited with 0. It also said that an empty created table equals its backup | The row says that it was dropped. A created table has no backup to equal | `TestATableDroppedWhileItIsVerifiedDoesNotPassAsEmpty` |
| A paused backup that was not allowed to delete an old attempt went on to take a cut | It waits | None: found by reading |
| A failed restore's error named `job resume` twice | Once | `TestAFailedJobIsToldOnceHowToResume` |

The first test of each of the first three rows ran on real processes before its fix, and failed. The fault in `verify` was seen on real processes too,
by pausing a node while a table was dropped; the test that is kept checks only the rule. [A backup's time left](../restore/expected-time.md) was also improved.

For the new tables, these were passed over:

| Option | Why not |
|---|---|
| Only void the try | Tables made every few milliseconds would void every try |
| Only make table changes wait | A lock in one leader's memory proves nothing, and a create that has begun can still finish |
| Choose the tables after the marks | Their shards may not have been held |

### The design

The duplicate finder lists 261 pairs and shows the first 200. Outside tests and generated code they are messages of the protocols, imports, lists of
constants or errors, a few lines that set up a command, and one conversion of members that has a different type on each side. The
wake-up of a channel, which three of these packages each had, is now `parallel.Signal`. `deadcode` finds in the product only what is listed under
"Left" above, and the client's public `WithDialer`. The sweep and the tally each got a file of their own. Nothing here was worth replacing with a library.

### What it left

It suspected four more faults from reading alone. Another model reproduced and fixed them, and a fifth. Each test fails without its fix.

| What went wrong | Now | Test |
|---|---|---|
| **An old name still answered.** A rename, or a drop, was not fenced in a shard that was given up as lost while it split or merged, and whose disks then returned | The fence goes in the shard's record at once, where nodes heed it, and is ordered afresh in whatever the split or merge leaves | `TestAnOldNameIsFencedInAShardThatWasLostWhileItReshaped`: the real catalog and shard state machine, without nodes. All its 12 cases failed |
| **A rebuilt catalog reused job numbers,** and so default ids: `job wait backup-1` gave another backup's success for the lost one | Job numbers leap too, so later default ids have 11 digits | `TestARebuiltCatalogReusesNoJobID`, on real processes |
| **Heavy writes starved a backup,** as some shard was always splitting or electing | While a backup waits for its cut, no split begins and nothing is evened out | `TestASplitWaitsForABackupsCutButNotForEver`, of the rule for splits; and the runs below |
| A copy that hung in a system call kept its piece under a rate limit, and held up a cancel's sweep | After a minute with no sign of life its node fails it, and takes no more of that cut until the call returns. Other holders then take the work, as from a node that is denied | `TestACopyThatHangsFails`, with a store that blocks; no real mount was hung |
| A restore's `shards_done` counted published shards, so it stayed 0 for one large table | It counts those that are no longer loading | `TestShardsCountAsDoneBeforeTheirTableIs` |

By reading, a reused number could not mix or delete data: a backup's folder and cut are random, and loads go by shard and replica ids, which leapt.
A node that was not stopped for the rebuild could have kept the lost job's store, and failed the new job's tables.

For the cut, 48 writers put random 64 KiB values into 12 tables of 1 MiB shards on 4 nodes, which made some 20 to 40 new shards a second. Six backups were
started in each run, and each was given 10 s. Other work kept the machine's load average between 70 and 230.

| | Runs | Got a cut | Seconds to the cut |
|---|---|---|---|
| Before | 2 | 0 of 12 | |
| After | 2 | 12 of 12 | 0.39 to 0.61 |

Holding back only splits and merges was the first idea, but many refusals named a shard with no leader, which a change of leader also causes. So all evening out waits.

| Passed over | Why |
|---|---|
| Give a lost shard's split or merge a new gen, with the fence | A right half that is already split off would not get it, and a merge names its freeze by gen |
| Add job numbers to the old leap command | A stored log would replay with other numbers than its later commands name |
| Hold splits for as long as a backup waits | One that waits for a dead store would let shards grow without end. They wait and go on by turns of 20 s |
| Have the coordinator time a copy out | Under a low limit a sound copy stores nothing for hours. Only its node can tell waiting from hanging |

Still so:

- A store so slow that one `fsync` takes over a minute now counts as hung.
- The `shards_done` of a failed restore includes its damaged shards, and that of a cancelled one its discarded shards.
- `TestARolledBackDiskIsNeverBelieved` failed once under the race detector on a starved machine: the rolled-back replica ran, and was not reported broken.
  Its group had held an election, so the new leader knew nothing against it and caught it up, which is safe. Forcing an election
  gave that outcome in three runs of three. The test now checks the sums in that case, and rolls the disk back again until a leader has caught it out.
