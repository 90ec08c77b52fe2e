# Fault tests

The promises are about what clients see, so `lab chaos` judges only that: real processes, a record of every request
and answer, and a checker that has nothing else to go on. The same record and checker serve for real machines.

## Choices

**Losing unsynced writes.** A kill -9 loses nothing, since the page cache survives it. The first idea was a file
system that keeps unsynced data in the process's memory. We did not build it: every kill would be a power cut, so it
could never show a process that restarts, trusts a file that its last run had not synced, and then loses power, and it
says nothing about folder entries. Instead, writes go to the real files, and each sync copies what it covers to a second
folder. A power cut rebuilds the data folder from that copy. Half the cuts first keep a random prefix of each file's
unsynced bytes. None reorders writes within a file, or keeps some of a folder's unsynced changes, as a real disk may.

**Values as labels.** Recording values would make a scan of a table as large as the table. The recorder names a value
"original" if it is the backup's, and records a scan as its range and its differences. The checker then needs no data,
and a key that nobody wrote needs no search.

**Writes of unknown outcome.** About one write in ten ends so, and each would stay open to the end of Porcupine's
search. Every put has its own value, so one that was read has taken effect by the first such read, and one that never
was can be left out. No search has come near its limit of a minute.

**Backups.** A backup is checked as a read of every key, at a time no earlier than the start of the latest write that it
holds. That is the one-cut promise, and it uses all clients' writes, not only those of the client with rising numbers.

**Names.** Nodes cache what a name means, so three names that are created, dropped and renamed are one Porcupine object.

**P4 and P5** are checked once all jobs have ended, with 60 s allowed, and not at the moment of success. Clients split
and empty shards all the time, so a look just after the success would not show what was true at it.

**Pacing.** Of the first 48 seeds with a rate limit alone, a quarter did not count: the loader of that day ignored the
limit, and 60 MB arrived in 0.3 s, before the first fault. The local store's bandwidth is now capped as well.

## Planted bugs

Each is an edit to a copy of one or two files, built with `go build -overlay`. An ordinary test run checks that the
edits still apply. Seeds are tried from 0; this is one run of the test.

| Bug | Faults | Caught by seed | As |
|---|---|---|---|
| Tables turn ready when their first shard is sealed | all | 2 | P1: a reported table's shard is loading |
| Nodes are told that a restoring table is ready | all | 2 | P2: data, and then "being restored" |
| A shard's last file is skipped, and the read-back lies | all | 0 | P1: a key is missing |
| Files are attached again after 3 s | all | 0 | P7: a write is undone |
| A restarted replica votes at once | ambush | 0 | P7: a stale read |
| Raft entries are not synced | power cut | 0 | P2: a reported table is gone |

The first two are the hard ones. A loading shard answers "unavailable", so publishing early is invisible to reads; it
needs the shard listing. The second shows only if a poller meets a sealed piece of an unreported table, and took nine
seeds before pollers favoured large tables.

## Seeds that failed

A seed fixes the faults but not the interleaving, so a kept seed is a weak regression test. Where the cause could be
isolated, it has its own test too. Seeds up to 51 failed under an earlier mix of faults, and now schedule other ones.

| Seed | Seen | Cause | Fix |
|---|---|---|---|
| 23, 25, 29, 34 | P4 and P5 never held; shard ids passed 300 in a minute | A split judged its halves by the whole shard's compression. With incompressible writes beside restored pairs, one half was 0.8 MiB, was merged back, and split again. A pending merge holds up all balancing | Each half is measured |
| 16 | "no such table" after a submit had returned | The leader lost power between opening the job and writing its tables, and the repeated submit attached at once | Names that such a job may claim are "unavailable" |
| 1055 | One get said "no such key" for a restored key; the gets before and after were right | It came 2 s after a drop, when the engine rewrites mostly dead files. Pebble's `IngestAndExcise` removes the old pairs before the new ones become visible. A view taken then would have filled a replica or a backup without them | Readers are held off during the swap. `TestReadersMissNothingDuringARewrite` fails in 0.4 s without that |
| 2129, 2170 | Shards waited for good to hear from a node that was live | It had been wiped, so it held no shard and was told no addresses. The other two replicas had restarted and needed its answer before they could elect a leader, which is what would have given it a shard | A link tells its sender's address. `TestAWitnessAnswersHostsThatItDoesNotKnow` |
| 502, 505, 506, 509 to 511, built with `-race` | A data race | A backup read the length of a buffer that Pebble's writer was filling on another goroutine | The writer's own size is used |
| 4021, 4046, with disk faults only | A node and a coordinator exited over one wrong byte in the log database | Each had marked its disk to be set aside, and left the restart to an operator: the node if it met the damage while starting, the coordinator always | Both reopen their storage in one shared loop |

Seeds 49 and 51 were still waiting at the end of the batch that found the endless splits when their folders were deleted
by mistake. They passed once that was fixed.

Seed 16 also showed a rule that was stricter than P2: the checker took a table's absence from a listing as "no such
table". It now does so only once the table has been seen. Reads and writes are held to the submit.

## Runs since the last of those fixes

The machine's 32 cores were shared, with load averages from 70 to 660.

| Seeds | Options | Passed |
|---|---|---|
| 5000 to 5199 | | 200, with 1,493 faults, 466,000 reads, 311,000 writes acknowledged amid faults and 33,000 of unknown outcome; 12 to 44 s each |
| 8000 to 8199, 9000 to 9199 | | 400 |
| 6000 to 6059 | disk faults only | 60 |
| 7000 to 7023 | `--duration 50s --scale 4` | 24 |
| 500 to 514 | `-race`, `--duration 20s` | 15 |

Three of the six bugs showed in only one run of 60 to 100, so a few hundred passes say little about rarer ones.

Trials cover what these faults leave out: replaced machines, a lost majority, recovery points, a cancelled backup, packet loss, and whether restored files leave the disk.

## Seed 20119

In a later batch, seeds 20000 to 20199, this one left a shard unavailable for good. The cause and the fix are in
[the balancer's entry](../cluster/balancer.md#a-replacement-that-cost-the-majority).
With the fix (commit 08230c1), the same 200 seeds passed in a row.

## Paths that the runs did not reach

A rule that rewrites shards of tiny files became the default, and no seed had such files. Reading the loader showed a second
gap: a node under a rate limit says that it is waiting, so it is not judged slow, and the main restore always had a limit.

Changing the main restore's data would have changed what every kept seed does. So the extras (docs/lab.md) come from a stream
of choices of their own, and the seeds that once failed run with `--plain`. Extras are notes in the history and not faults, so
they cannot satisfy the rule that a fault must land in the middle of a restore.

Seeds 30000 to 30019, with a build that logs each path, at a load average of about 200. All passed.

| Path | Runs that took it |
|---|---|
| Rewriting, 21 to 30 replicas a run | 10, which is all that had tiny files |
| Ranged reads | 20 |
| Shared downloads | 10 |
| Hedging | 9 |
| Moving work from a slow node | 3, two of them among the 7 with a slow link |

The last is still rare. Presumably most faults restart the measuring of rates, or have the slow node's shards repaired first.

With a first table as a fourth extra, seeds 31000 to 31029 passed. A planted bug that leaves a file out of each rewrite, and lies in
the read-back, was caught by seed 0.

## Large files

Shards of 1 MiB reach none of the paths that [save CPU](../restore/cpu-per-byte.md) on large ones, so `--large` adds two restores. It draws nothing
from a seed's streams of choices. Seeds 60004 to 60015 ran with all faults, and 60100 to 60111 with power cuts and corrupt, full, wiped and
rolled-back disks. All 24 passed, with 158 faults, in 32 to 73 s each. Even seeds got smaller files after the first few runs, as few packs split.
The last two rows come from a build with two more log lines.

| Path | Runs | Times |
|---|---|---|
| A pack in several parts | 18 | 273 |
| A file written past the page cache | 24 | 339 |
| A read-back in several sections | 24 | 283 |
| A long read-back | 24 | 50 |
| A direct write whose descriptor had `O_DIRECT` | 24 | 335 |
| A request held back for read-backs | 17 | 1244 |

**Those passes proved less than they seemed to.** Two planted bugs passed too: syncing only a pack's first part (two seeds of power cuts), and
putting direct writes in the wrong place (one seed). A node finds the damage when it reads, and the replica is replaced from its peers, so no client sees it.
A large run now also fails if a node logs damage that no fault explains, and that caught each at the first try. It is the one check that looks beyond the history.
With it, 24 new seeds passed: 61000 to 61011 with all faults, and 61100 to 61111 with those of disks.

Power cuts treat a direct write as any other: it is lost unless its file is synced, through either descriptor
(`TestCutLosesColdWritesUntilTheirPackIsSynced`). The runs were on tmpfs, so they say nothing of a real disk's alignment rules or cache.
Drops come once a job has succeeded, which may be after the healing. In two runs on three nodes, each node's packs ended at 338 to 346 MiB, for about 340 MiB of live tables.

CI runs one seed without `-race`, which passed in 74 s on two cores of a busy machine. With `-race` it had not ended after four minutes.

## Damage in every run

Every run now searches the logs, of coordinators too, and for set-aside disks and broken replicas as well as damaged files. A fault excuses only the
process that it hit, from then on. Nothing is drawn from a seed for this. The first version excused too little, and failed 7 of 48 seeds: wiped and
rolled-back disks rightly break replicas, and so does any restart of a node that was about to join a group.

| Planted bug, with power cuts | Result |
|---|---|
| One node does not sync its packs | Caught by seed 0, as unexplained damage. Kept |
| No node does | Seed 0 lost a table, which needs no log |
| The record of a load is not synced | Missed by 8 seeds. Presumably later syncs of the same log cover it |

## Seed 71000: one lost disk counted as two

This came up among 56 seeds of power cuts, kills, pauses, full and wiped disks. The old checks would have caught it too. A table was unavailable for good, with the advice to drop it.

Shard 4 split while its replica on a node with a slow link lagged. A second replica was drained to another node, whose log therefore began after the split.
The third's disk was wiped. The lagging replica could now catch up only by a snapshot, which skips the split, so its right half was reported broken. That
half had one whole copy and no majority. No disk but the wiped one had lost anything. The order of events is inferred from the logs; a test of it
failed in the same way. So did one of a founder that is away from the seal until another replica has moved.

| Option | Verdict |
|---|---|
| Settle a split only when all three have applied it | A dead node would stop every split, and the founder's case stays |
| Move no replica while another lags | Repair must, and a trimmed log has the same effect |
| Start the missing replica empty, under its own id | Chosen |

That had been ruled out because a rolled-back disk may have voted. But a joiner that finds itself a voter already goes through the rule for old disks, and
`TestFaults` has always started missing replicas that way. A late split takes the empty replica's place. Until a member with data speaks to it, it reports
that it is joining, so a shard with no such member still counts as lost. The tests are `TestAHalfThatWasSkippedStillVotes`,
`TestAFounderThatWasOvertakenStillVotes` and `TestALateSplitTakesThePlaceOfAnEmptyHalf`. `TestASnapshotSkipsASplit` demanded the broken replica, and now demands a running one.

With the fix, seeds 72000 to 72059 passed with all faults, 73000 to 73069 with kills, pauses, partitions and full, wiped and rolled-back disks, and 74000 to 74069 with power cuts in place of kills and roll-backs. Then 75000 to 75069 passed with all faults, and 76000 to 76011 with `--large`.

A replica whose process died while it installed a snapshot also counted as a lost disk. It now [goes on as an empty voter](../cluster/old-disks.md#a-crash-in-a-snapshots-install).

## A first start that was cut short

The check for unexplained damage then failed seed 2129 in CI. A wiped node had lost power while Pebble made its first database, and on restarting called
its disk damaged and set it aside. Nothing was in it, but an operator would have been told to distrust a sound disk. Excusing that message after a wipe would also have
hidden real damage. So a file now marks the folder until the databases are made, and a start that finds it makes them again. `TestACrashInTheFirstOpenIsNoDamage` cuts the power at each sync.

## Two hundred seeds after the third release

Of seeds 510001 to 510200, 198 passed on 0503b3c. The other two found [a handover's delay](../bugs/failed-handover-keeps-a-node-failing.md) and [needless doubling up](../bugs/failing-node-doubles-up.md).

## A job that ended before the trial resumed it

Seed 730004 failed through a fault of the test. All its tables were open at the pause, so while the store was down the late replicas were filled by peers, and the job succeeded.
The trial then set the job's rate limit, and repeated that for ten minutes although it was rightly refused. Every other command to a job already allowed for its having succeeded; this one now does too.
The trial still demands the job's success, three copies and every write.

## Two hundred seeds for each setting

Each batch ran on an overloaded machine, with none left out.

| Seeds | Commit | `--ready-copies` | Passed | Failed |
|---|---|---|---|---|
| 710001 to 710200 | aa279954 | 1 | 200 | |
| 720001 to 720200 | 25e17fe1 | 3 | 198 | 720140 as above; 720128 had [no gap for a write](../bugs/no-write-after-a-power-cut.md#seed-720128) |
| 730001 to 730200 | 648ead0c | The seed's choice | 199 | 730004, which passed once the trial was mended |

## Four hundred seeds after the fourth release

Seeds 940001 to 940200 passed on d834b1ea, and 950001 to 950200 on 31cc4725. Both batches ran on an overloaded machine, with none rerun or left out.
Independent tests that aimed at the code found dozens of bugs between those commits, so passing says little about those.
