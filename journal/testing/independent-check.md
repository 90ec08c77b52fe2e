# An independent check of the promises

A model ran this check. It had not written Longshore and read none of its Go source or tests: only the requirements, the
README, docs/, `--help` and the client's `go doc`. Its harness shares nothing with `lab chaos`, and is not in this
repository. The findings describe commits 21d6a4b to 6faf6ce; later commits may have fixed them.

The machine had 32 cores and a load average of 135 to 730, much of it other work. Traffic was therefore thin, about 50
operations a second on the checked keys of one cluster, and times were judged leniently.

## Method

**Under faults.** Three coordinators and 3 to 6 nodes ran as real processes, each behind a loopback proxy that could hold
back bytes in one direction or both and deliver them late. The data was 20 MB of random binary pairs in 40 heavy-tailed
tables, three of them empty, built by `import` and restored into 2 MiB shards. These ran at once:

- Eight Go clients, with timeouts from 0.3 to 15 s, read, scanned, wrote and deleted 60 Zipf-chosen restored keys.
  Porcupine checked each key's history. A write that got `unavailable` counted as not applied, so seeing it would fail.
- Restores followed each other, paused, reordered or cancelled, and some of their tables were renamed and dropped.
  Pollers read every table before its report, scanned it whole at first sight, and wrote a mark that had to survive.
- One writer put rising numbers round-robin into four tables. Every backup was restored, and had to hold eight
  consecutive numbers from within its own lifetime.
- One table swelled and shrank by 12 MB, to provoke splits and merges.

At the end came a read-back, `verify`, and P4, P5 and zones from `shards`. Checksums were recomputed from the format's page.

**As an operator.** Thirteen scripted sessions used the command line, with about 500 checks in a full pass.

## Counts

Thirteen runs finished, two of them without faults. Four more do not count: three hit a bug in the checker, and in one
a signal from outside ended a paused node. None of the four had shown a wrong answer by then.

| What | Count |
|---|---|
| Operations on the 60 keys | 127,382, of which 4,327 were writes of unknown outcome |
| Key histories | 780, all linearizable, none timed out |
| Polls of tables around their report; whole scans | 29,212; 6,568 |
| Rising writes; backups whose cut was checked | 16,625; 81 |
| Polled restores that succeeded; were cancelled | 54; 18 |
| Renames; drops | 165; 291 |

| Fault (121 in all) | Count |
|---|---|
| `kill -9` of one process; a zone; everything | 14; 5; 5 |
| Flurries of ten quick restarts and cuts | 9 |
| SIGSTOP once; repeatedly, as a slow process | 10; 4 |
| Cuts: one process; one way; from the coordinators; random halves | 12; 6; 5; 6 |
| A node absent for 135 s | 1 |
| A data folder emptied; rolled back | 3; 5 |
| One member misses writes, a second loses them, and the third is cut off | 13 |
| Everything stops, and a node and a coordinator return with old or empty disks | 8 |
| Removed, emptied and added again | 9 |
| Store down; store with errors, cuts, flips, stalls and throttling | 2; 4 |

## The promises

| Promise | Result |
|---|---|
| P1: a reported table is exactly the backup, with its checksum, plus acknowledged writes | Held |
| P2: hidden before the report, never after it; nodes enforce it for plain gRPC too | Held |
| P3: a job outlives its command and every process; late loads spare later writes; three submits make one job | Held |
| P4 and P5's counts: at success, with up to 40,002 tables; after drops, new nodes and a node's death | Held |
| A successful job's shards have three live replicas; an absent node is named and refilled | Held |
| Replicas go to different zones | **Broken**, 1 |
| P6: a flipped, missing, cut, swapped, lengthened or emptied file is named, only its table hides, `job resume` finishes | Held |
| P6: wrong totals, key bounds or blocks under valid digests fail the job; a replaced backup pauses it | Held |
| P6: a store that is down, denied, archived or expired, or too few nodes, pauses the job, which goes on by itself | Held |
| P6: a full disk pauses the job | **Broken**, 2 |
| Flipped bits, cut bodies and errors need no action | Held for data files and pages; see 4 |
| P7: linearizable, no acknowledged write lost, old and empty disks catch up; only `outcome unknown` may apply | Held |
| Corrupt packs and logs are repaired; two lost disks mean `unavailable`; `recover --gone` and `--catalog` | Held |
| A backup is one moment, survives pauses, restarts, drops and a lost node, and never overwrites | Held |
| Scans are ordered and complete; a dropped or renamed name stops answering; a cancel keeps reported tables only | Held |
| Refusals (taken name, idle pattern, too few nodes, small disks, unreadable root, reused `--id`) and `--dry-run` | Held |
| Exit codes, Ctrl-C, error words, the JSON fields used here, escapes, roles, `/healthz`, `/metrics`, `--rate-limit` | Held |
| Limits of keys, values and names; odd names and bytes through import, restore, backup and export; BOM, CRLF, gzip | Held |
| Times: the catalog answers about 3 s after its leader dies; a dead node is replaced after 2 minutes | 1.6 and 1.8 s; within 170 s |
| `--first` loads its tables before the others | Roughly: in the worse of two runs, 4 of 11 others were ready when it was first seen |
| `up` returns when the processes are ready | **Broken**, 3 |

Not checked: P8, P5's 1.05 and its bytes, a shard's failover time, loss of unsynced writes, clock jumps, `demo`, `ui`,
`lab bench`, certificate renewal, and anything above 7 nodes or 500 MB.

## Findings

No run lost an acknowledged write, gave a wrong answer or showed part of a table.

1. **Zones stay doubled.** With six nodes in three even zones, faults during restores left 5 of 162 shards with two
   replicas in one zone. Nodes held 80 to 82 replicas each. Nothing moved in the 90 s after healing, nor in 50 s after a
   restart, and `shards` gave no note. It happened in one of two such runs. A plain zone outage did repair itself.
2. **A full disk does not pause the job.** With one of three nodes left 300 kB, the job stayed `running` with no
   `reason` for the 50 s watched, in both runs. Only `bottleneck` named the error, and the job read 43 MB of an 18 MB
   backup. It finished correctly once there was room.
3. **`up` misreports.** With two of six nodes removed, it said that six were ready. Once it returned 3 s before a
   replaced coordinator had taken its seat; killing another 5 s later stopped the catalog until that one came back. With two
   data folders swapped it printed nothing for 30 s, although the nodes had logged the cause.
4. **A flipped root can refuse a restore.** With half of the reads of `manifest.json` flipped, 1 of 8 restores was refused.
5. **Gaps in docs/.** The fault table sent readers to the deployment page for replacing a coordinator, which did not cover
   it. The disk reserve and `ui` were not described.

One check timed out rather than failed: importing 20,001 tables to a folder took 46 s once, and over 90 s at a load of 650.

## Second pass

Another model, which had written none of Longshore, ran the same harness once, unchanged, on 7adf55f (seed 17001, load
average 50 to 90 when sampled). It read Go source only to judge two tests and to explain failures.

| What | Count |
|---|---|
| Runs with clients; faults in them | 5, one without faults; 59 |
| Reads, writes and deletes; key histories | 300,029; 300, all linearizable |
| Polled restores that succeeded; were cancelled | 71; 32 |
| Backups whose cut was checked | 87 |
| Operator's checks that passed; failed | 493; 2 |

No run lost an acknowledged write, gave a wrong answer or showed part of a table. One pass says little about rare faults.

| Earlier finding | Now |
|---|---|
| 1, zones stay doubled | Not seen: zones were apart again within 14 s of the last job under faults, and after a node's and a zone's absence |
| 2, a full disk | Fixed: the job pauses, names the node and goes on when there is room |
| 3, `up` | Partly fixed. The catalog survived a kill soon after a coordinator was replaced. With two of six nodes removed, `up` says that six "are started". With swapped folders it is still silent for 30 s |
| 4, a flipped root | **Open**, and one of the two failed checks: 1 of 4 restores was refused. Each reader gives up after eight copies |
| 5, gaps in docs/ | Filled |

The other failed check wanted a leader for every new shard just after a job succeeded. One was `electing`, on three live
nodes. Its id, place and size suggest the fresh half of a split. No promise forbids that, but docs/ does not name the state.

Two end-to-end checks had been changed to wait when a job names a slow node:

- **P5's minimum (a497110) is as strict as the promise.** Only the named node is let off, and it must be refilled.
  The maximum, P4 and three live replicas are still checked at once.
- **Three zones (66e870d) is looser than the promise as worded at 7adf55f,** which excepts only uneven zones. The test
  lets any shard share a zone for three minutes after success. The product does double up: with one of six nodes away, in
  three even zones, a job succeeded with 10 shards doubled. Either the promise must say so, or success must wait.

## Third pass

A third model, which had written none of Longshore and read none of its Go source, ran the same harness once, unchanged,
on 9570c8f (seed 15814, load average 64 to 172 when sampled). All 18 parts finished, and no check failed.

| What | Count |
|---|---|
| Runs with clients; faults in them | 5, one without faults; 51 |
| Reads, writes and deletes; key histories | 124,508; 300, all linearizable |
| Polled restores that succeeded; were cancelled | 39; 17 |
| Backups whose cut was checked | 60 |
| Operator's checks that passed; failed | 495; 0 |

| Earlier finding | Now |
|---|---|
| 4, a flipped root | Not seen: 4 of 4 restores succeeded. That is a small sample, as only 1 of 4 failed before |
| A shard `electing` just after success | Not seen. The check is as strict as before, so it can still trip; docs/commands.md now names the state |
| Shards share a zone while a node is away | Still so, 10 with one of six nodes away, and docs/promises.md now says that it may happen |
| 3, `up` | Unchanged: it counts removed nodes as started, and is silent for 30 s with swapped folders |

The same model followed the README's demo and quick start, and the runbook's rehearsal twice on 2e64f83: with a release
archive's binary, and with one built from a git clone. With a node killed and restarted, both restores succeeded in 34 s
and `verify` agreed on all 2,000 tables. Three gaps in the documents were fixed: the quick start wrote into the checkout's
`backup` package, the rehearsal did not say where the binary comes from, and no page covered building from a git URL.

## Fourth pass

The unchanged kit ran once more on a4c7e27, after the last fix to repair: 495 operator checks passed and none failed, and all 300
key histories were linearizable. In its run without faults, at a load average of up to 170, 31 writes had an unknown outcome and 32
requests were unavailable; the cause was not established then (see [the audit of replication](../cluster/audit-raft.md)). `up` still waits in silence when the cluster cannot become ready.
That was fixed afterwards; see [the review](review.md#what-it-left).

## Fifth pass

Another model, which had written none of Longshore, listed the promises from the requirements and the manual, and added what the
harness lacked. It read Go source to judge changed tests, and to learn which silences lengthen failover. The runs were on seven commits
from 1fafc5a to 1af7025, with new seeds, at load averages of up to 170. Every part but the last two rows below ran at least twice.

| Added check | Result |
|---|---|
| P5's 1.05 for replicas, leaders and bytes, with nodes pinned to a core each, two to a core or all to one; behind a full store or a rate limit; with `--first`; with 30,000 tiny files | Held in 30 restores of 0.4 to 1.5 GB. None named a node as slow |
| With a node dead, a shard doubles up only once its zone is at P5's maximum. Zones are apart after it returns, and after removals | Held |
| Under faults, a job never vanishes, leaves a final state or loses a reported table | Held in 4,697 polls. `bytes_done` fell 79 times, which no promise forbids |
| Clients and restores under faults, with files of 10 kB | Held |
| `import` refuses the output of an `export` or `scan` that was killed or failed | Held |
| P8, roughly | Nodes peaked at 157 to 174 MiB for 1 GB each. The catalog wrote 43 bytes a table for 2,000 tables, and 44 for 10,000 |
| Every shard serves again in 2 to 4 s, or 12 s after repeated silences | 2.6 to 3.9 s; 9.4 to 10.6 s. The earlier check had read a key of another shard |
| Listings beside renames; the last 1,000 jobs; `tables_left_out`; a later format's folder; a store that ignores conditions; `up --timeout`; renewal | Held |
| P5 just after a job with a file larger than a shard | **Broken**, below |
| The clients and checker against twelve processes that they did not start, on loopback, with faults from a script | Held, once |

On 14c78dd, before the fixes that they test, the checks of exports, listings and doubled zones failed, as they should.

| What | Count |
|---|---|
| Runs with clients; faults in them | 19, three without faults; 220, besides the script's 4 |
| Reads, writes and deletes; key histories | 745,859; 1,140, all linearizable |
| Polled restores that succeeded; were cancelled | 178; 70 |
| Backups whose cut was checked | 246 |
| Operator's checks that passed; failed, before the reproduction below | 2,089; 1 |

No run lost an acknowledged write, gave a wrong answer or showed part of a table. Not checked: loss of unsynced writes, clock
jumps, `ui`, the speeds, and anything above nine nodes.

**A job can succeed before its oversized shard is split.** One 20 MB file, restored onto five nodes with `--shard-size 2MiB`,
succeeded in 0.2 s as one shard. That became eight on the same three nodes, and one node led 14 shards where the mean was 7.8.
In a direct reproduction, 2 of 4 such jobs on 1af7025, and 3 of 4 on 14c78dd, left the cluster past P5's maximum for the rest of the 4 s watched.
Jobs whose splits came before success were balanced. The next job's summary put its moves down to "slow or dead nodes", though there were none.

One check was too strict, and was changed: a shard may be `electing` for a moment, as the manual says, so it now gets 10 s to find a leader.

### Tests that were changed

| Change | Verdict |
|---|---|
| The chaos workload's extras (d4ba8b7, a14336a) | As strict. Kept seeds run without extras, and draw the same numbers as before |
| Planted bugs; a backup's limit set over the open connection (d41ba55) | As strict |
| Long entries are not sent again after 10 s (1c33537) | As strict: the limit is still 60 s. They no longer put a second long entry behind the first |
| A leaving voter is kept (24875aa) | As strict: it allows no deletion now, and follows the repair to its end |
| The log's trimming wrote again after any 30 beats (d41ba55) | Weakened, as that hid a checkpoint lost now and then. Since d0d8cf2 it writes only after an election |
| Nodes load on during a slow takeover (3f8ec2f) | Weakened: the old workload moved 12 replicas and failed. The new one still catches its bug, with 427 moves. d0d8cf2 brought the old one back, and allows moves only after the takeover |
| The planner's series test levels leaders itself (f3cf862) | Weakened. d0d8cf2 runs its hard series against the real balancer |
| Busy nodes are not slow (e7532c6) | Slightly weakened: two seeds that once failed replaced two others, and `-seeds` gives a third as many as before |

## Sixth pass

Another model, which had written none of Longshore, ran the unchanged harness on a148b0c: once on one machine, and twice on
thirteen. It read Go source to judge changed tests and to explain logs. Nothing was rerun, and **no check failed**.

On one machine, all 29 parts ran, at load averages of 42 to 105. P5 held after all four jobs of one large file, which the fifth pass had found broken.

The thirteen were virtual machines of 1 to 4 cores, linked by tunnels: three coordinators and nine nodes in three zones, and one
for the store, the clients and the checker. Each run began with empty data folders and had four minutes of faults from outside.

| What | One machine, seed 5201 | Thirteen, seed 5202 | Thirteen, seed 5203 |
|---|---|---|---|
| Reads, writes and deletes | 341,985 | 95,378 | 66,785 |
| Key histories, all linearizable | 360 | 60 | 60 |
| Polled restores that succeeded; were cancelled | 76; 32 | 26; 12 | 18; 8 |
| Backups whose cut was checked | 101 | 29 | 21 |
| Operator's checks, all passed | 697 | | |
| Restores of one oversized file, each read back whole | | 18 | 13 |
| Faults | 80 | 17 | 18 |

| Fault on the thirteen, over both runs | Count |
|---|---|
| Power cuts that drop unsynced writes: one machine; a zone; all nodes; all twelve, within 2 s | 5; 2; 1; 3 |
| `kill -9` of one process; of all nodes | 4; 1 |
| Pauses of one process; of all nodes | 4; 1 |
| Partitions both ways; one way | 4; 4 |
| Up to 60 ms of delay with 2 or 3% loss, once also with reordered and duplicated packets | 2 |
| A clock stepped by between minus a minute and plus a day, and back 25 s later | 4 |

In each run, one node and one coordinator came back from those faults with empty data folders; in the second, both did so as power
returned to all twelve. At the end `verify` agreed, and P4, P5 and zones held within 10 s more. No process ended by itself, or logged a warning or damage.

**Splits before success** are a new promise, which the harness checks only through P5. So a file of 32 MB was also restored again and
again into 2 MiB shards, under the faults, and the shards were listed as each job succeeded. The script's own test was empty, as it looked for
shards that compress and these did not. The saved listings were judged instead, where the file's shards show by their multiple of its pair size.
Each of the 31 jobs had added 15 or 16 of them, none above 2.04 MB, and no shard but the swelling table's was above 3.3 MB.

Three things broke no promise, but their causes were not established:

- In one of nine restores without faults that check P5's 1.05, a node pinned to its own core was named as slow, which lets that
  run off the 1.05. Other programs shared the core. The node held 15 replicas where the mean was 39.
- After one partition healed, a node stayed unheard by the restarted zone for 13 s, and 56 shards named it as awaited.
- In those seconds, two other nodes lost their connections to the leading coordinator, and had new ones after 60 ms.

Tests changed since 828f0b0 are as strict as before, or stricter. The oversized file's test no longer waits for splits, and the test of busy nodes has
its earlier seeds back. `TestLarge`, which needs `-large`, changed its seed. Its author says that the old seed never failed, and that
the test had run only once, failing in a setup deadline that 88a4a61 then moved. This pass did not run it.

Not checked: `ui`, the speeds, more than nine nodes, torn blocks, and on separate machines a rolled-back, full or slow disk, a
failing store, or files above 32 MB. Three runs say little about rare faults.

## Seventh pass

At ccd0afc, after c4b968c changed the counting of downloaded bytes and the time left, one run on one machine with seed 6301 broke no promise: 701 operator checks,
77 faults, 361,535 key operations, 360 linearizable histories, 110 backups, and 84 restores that succeeded and 38 cancelled. In 1,749 status polls, no restore's `bytes_done` passed its total.
It fell 20 times, all in runs with faults (28 at a148b0c), which no promise forbids. The accuracy of the time left was not checked.

## Eighth pass

The earlier harness no longer existed, so another model wrote a new one. It had written none of Longshore and read none of its Go
source or tests: only the requirements, the manual, `--help`, the `go doc` of `client` and `backup`, `api/admin.proto` and this page.

**Method.** The load only records, and a separate checker judges the record. So both run unchanged against other machines.

- Twelve clients, two of them on plain gRPC, read, scan, write and delete 80 Zipf-chosen keys, 20 of them in a table that swells and shrinks.
  Porcupine checks each key. A refused write counts as not applied.
- Two series of restores load new data built by `import`: heavy-tailed, in files from 6 kB to 20 MB. Jobs are paused, cancelled, submitted
  three times or given a damaged file. Each name must go from absent to hidden to whole to gone, and never back. Renames and drops race with writes.
- Two writers add numbered keys to six tables. A backup must hold every write acknowledged before its latest one began, and none that was refused.
- On one machine, 3 to 9 nodes are killed, paused, cut off both ways and one way, emptied and rolled back, and so are coordinators. The store misbehaves meanwhile.
- Eighteen single restores list the shards at success, many behind a store that throttles requests or bandwidth. Eleven sessions use the command line.
- 21 doctored records, such as a stale read, data before the report and a torn backup, must each fail the checker. All did.

| What | One machine, 57e7b19 to 5ca5e34, seeds 102 to 107 | One machine, 4ba6306, seed 208 | Thirteen machines, three runs |
|---|---|---|---|
| Faults | 473 | 71 | 47, and 38 of the store |
| Reads, writes and deletes | 1,303,364 | 88,242 | 546,930 |
| Key histories, all linearizable; most are short | 8,170 | 1,226 | 1,513 |
| Polled restores that succeeded; were cancelled | 386; 104 | 41; 6 | 106; 37 |
| Of those, with a damaged file | 104 | 13 | 33 |
| Backups whose cut was checked | 433 | 56 | 139 |
| Restores within P5's 1.05, none naming a slow node | 62 of 62 | 10 of 10 | 11 of 11 |
| Operator's checks, all passed | 2,475 | 520 | |

The one machine had load averages of about 100 to 170. The thirteen were virtual machines: three coordinators, nine nodes in three zones, and
one for the store and the clients. Two runs and the 11 restores were on 4ba6306, and the third run on e8ba08b. Their faults were:

| Fault | Count |
|---|---|
| Power cuts that drop unsynced writes, of one machine up to all twelve; two of these hit every process in its first start | 19 |
| Partitions both ways; one way; pauses | 8; 4; 5 |
| A machine destroyed and replaced: two nodes, one of them after 160 s, and a coordinator | 3 |
| Delay with loss, twice; a stepped clock; slow disks; a slow link; `kill -9` of a zone; old disks for a node and a coordinator; an emptied disk | 8 |

No run lost an acknowledged write, gave a wrong answer or showed part of a table. The trial runs before those above found two bugs:

1. **P6 was broken: a cut file could pause its job for ever.** A 2.4 MB file cut to half was read in ranges, which failed in two ways. The job said
   that the store "gives different wrong answers", and had not failed after 190 s. Fixed by 4817cab. Eight kinds of damage at four sizes now fail their tables.
2. **`shards_done` stayed 0** through the restore of one large table, although its shards were saved. It rises on e8ba08b.

Two operator's checks failed in the trial runs through the harness's fault, and were rewritten. One never filled its disk. The other waited on
`shards_done`, and so crashed the cluster only after the job had ended.

A further one-machine run at e8ba08b, with seed 7301, was void at first, because its data folder was deleted from outside mid-run. Its operator and
balance parts had passed (517 checks). Its faults part, repeated with the same seed, passed: 59 faults, 130,980 operations and 1,037 histories.

Once, after every process was killed and one node rolled back, all three replicas of a shard logged that they could not start, two because "another shard
has taken over" their keys. That suggests a merge that the catalog had not yet recorded. No check failed, and the cause was not established then
(see [a merged shard that looked lost](../cluster/split-merge.md#a-merged-shard-that-looked-lost)).

Not checked: `ui`, `demo`, the speeds, certificate renewal, more than ten nodes, backups above 400 MB, and torn blocks. P8 was checked only roughly: processes
peaked at 230 MiB, and the catalog wrote 36 bytes a table for 2,000 tables and 37 for 10,000. Beside clients, P4 and P5 were judged only once the cluster
was idle, not at each success. Three runs on separate machines say little about rare faults.

## Ninth pass

At 5bae17a, **no promise was found broken**. The eighth harness no longer existed, so another model wrote a third. It had written none of Longshore and
read none of its Go source or tests: only the requirements, the manual, `--help`, the `go doc` of `client` and `backup`, `api/*.proto` and this page.
No run on that commit was repeated.

**Method.** One program records what clients and the operator send and get back, and another judges the record.

- Fourteen clients, two of them on plain gRPC, work in bursts on 450 keys, with a Zipf peak that moves. A third of the keys are in a table that swells and
  shrinks. Porcupine checks each key, and a refused write counts as not applied.
- Two series of restores load new heavy-tailed data from `import`, with file sizes set from 7 kB to 24 MB. Jobs are paused, cancelled, submitted three times
  or given one of six kinds of damage. Clients read, scan and write each table from before its submit until after its drop.
- Three writers add numbered keys to six tables. Each backup is restored, and must be one cut from within its job's life.
- On one machine, clusters of 3, 5 and 9 nodes each meet 20 kinds of fault: kills, pauses, cuts both ways and one way, and emptied or rolled-back disks, for
  coordinators too. Meanwhile the store goes down, refuses, throttles, stalls, cuts bodies and flips bits.
- With no faults, 4 to 12 nodes restore about 300 MB from a store limited to between 60 and 3,000 requests a second, with each `--source`. At success,
  replicas, leaders and bytes must be within P5's bound for no faults, and a node named as slow fails the check.
- 30 doctored records, such as a stale read, data before the report, a doubled job and leaders just past 1.05, must each fail the checker. All did.

| What | One machine, seed 9417 | Thirteen machines, seeds 9418 and 9419 |
|---|---|---|
| Faults; faults of the store | 123; 65 | 37; 66 |
| Reads, writes and deletes; writes among them of unknown outcome | 1,158,858; 3,300 | 876,859; 2,434 |
| Key histories, all linearizable; those of 100 or more operations | 16,242; 990 | 9,235; 871 |
| Whole scans, all exact | 22,574 | 14,870 |
| Restores that succeeded; were cancelled | 217; 46 | 184; 45 |
| Of those, with a damaged file | 57 | 44 |
| Backups whose cut was checked; numbered writes | 151; 361,118 | 143; 220,170 |
| Throttled restores within P5's bound, none moving a replica or naming a node | 12 of 12 | 4 of 4 |
| Checks of refusals, exit codes and pauses, all passed | 16 | |

In the throttled restores, the worst skew was 1.019 for replicas and 1.003 for bytes. For leaders it was 1.061, which was 13 at a mean of 12.25, and so within `ceil(mean)`.

The one machine had load averages of up to 42 when sampled. The thirteen were virtual machines: three coordinators, nine nodes in three zones, and one for the store and the clients.

| Fault on the thirteen, over two runs of 440 and 540 s | Count |
|---|---|
| Power cuts that drop unsynced writes, of one machine up to all twelve; after one, a node and a coordinator had old disks | 14 |
| Partitions both ways; one way; pauses | 6; 5; 6 |
| A machine destroyed and replaced: two nodes, one of them after 200 s, and a coordinator | 3 |
| Delay with loss and reordering; a slow disk; a zone's clocks an hour ahead | 3 |

One node, just as its slow disk recovered, warned that "background work on the database failed". The cause given was a compaction that Pebble had
cancelled and would retry, so the warning needs no action. The eighth pass's "another shard has taken over" was not seen on one machine.

Trial runs on 1435db0 showed two faults in the harness, both fixed before these runs. A space in a backup's name kept the checker from finding its job in the list,
and one doctored record's bytes were not uneven enough to break P5.

Not checked: `ui`, `demo`, the speeds and failover times, certificates, full disks, corrupt local files, torn blocks, `node drain`, `node remove`, `recover`, the order of `--first`,
more than twelve nodes, and backups above 350 MB. P8 was only observed: on one machine, processes peaked at 245 MiB. Beside clients and faults, P4 and P5 were judged
only once the cluster was idle, not at each success. The logs of the destroyed machines were lost with them. These few runs say little about rare faults.

## Tenth pass

At da395f8, after changes to how the engine syncs its files and notices damage, **no promise was found broken**. Another model, which had written none of
Longshore and read none of its Go source or tests, ran the ninth harness with new seeds on virtual machines. The harness's list of promises still matches the
requirements and the manual. The 30 doctored records all failed the checker again.

**New: harm to one file.** Under the same load, in six clusters of 3 or 6 nodes, one fixed node or one fixed coordinator is killed. One of its files is
deleted, truncated or has a byte flipped, and it is started again. The next round waits until `verify` agrees. To catch an older log that is still needed, the kill
comes just as a newer one appears. In 84 rounds one peer had missed the last writes and the other was then cut off, so that an unnoticed loss could reach clients.

| What | One machine, seed 10531 | Thirteen machines, seeds 10532, 10533 and 10535 | Harmed files, seeds 10534 and 10536 |
|---|---|---|---|
| Faults; faults of the store | 114; 68 | 48; 65 | 186; 190 |
| Reads, writes and deletes; writes among them of unknown outcome | 763,365; 2,918 | 865,244; 1,455 | 1,538,572; 3,000 |
| Key histories, all linearizable; those of 100 or more operations | 15,541; 904 | 6,054; 917 | 8,646; 2,269 |
| Whole scans, all exact | 21,500 | 12,738 | 22,580 |
| Restores that succeeded; were cancelled; had a damaged file | 186; 37; 50 | 171; 43; 41 | 402; 97; 97 |
| Backups whose cut was checked | 109 | 144 | 260 |
| Throttled restores that passed | 11 of 12; see below | 2 of 2 | |

| Fault on the thirteen | Count |
|---|---|
| Power cuts of all twelve servers; those within 3 s of the last restart; node starts cut short by them | 26; 12; 41 |
| Power cuts of one machine or zone | 5 |
| Partitions both ways; one way; pauses | 5; 2; 5 |
| A machine destroyed and replaced: a node and a coordinator | 2 |
| Slow disks, twice; delay with loss and reordering | 3 |

The harmed files were 35 older logs, 32 newest logs, 40 MANIFESTs, 22 tables, 17 packs and 40 others, such as seals and markers. Of these, 96 were deleted, 48 truncated
and 42 flipped, and 44 were the coordinator's. The harmed process set its disk aside 128 times. No process exited by itself, and the longest round took 27 s.
No other process, in any run, logged a damaged disk. None had a `damaged-*` folder, on the thirteen or beside the harmed ones.

**One run failed through the harness's fault.** Its data made 127 shards for 12 nodes, or 31.75 replicas each, and P5's 1.05 applies from 32. The checker called
it incomplete, although its worst skew was 1.039. Its replacement had the same seed, data, store and limits on 11 nodes, and passed. No other run was repeated.

The ninth pass's needless warning, "background work on the database failed" for a compaction that Pebble will retry, appeared three times on unharmed nodes.

Not checked: harm to several files or processes at once, or together with a power cut; `damaged-*` folders in the one-machine run, where only the logs were searched;
and the ninth pass's list, except corrupt local files. Only four older logs were a coordinator's, and some harmed files may already have been obsolete. The destroyed node's log
was lost with it: a search just before was too broad to tell a damaged disk from a damaged backup. These few runs say little about rare faults.

## Eleventh pass

At f42dcfe, which waits 15 s to call a node slow after the store has throttled, **no promise was found broken**. Another model, which had written none of
Longshore and read none of its Go source or tests, ran the same harness, unchanged, with new seeds on virtual machines. No run was repeated, and the 30 doctored
records all failed the checker again.

| What | One machine, seed 11641 | Thirteen machines, seeds 11642 and 11643 |
|---|---|---|
| Faults; faults of the store | 109; 67 | 15; 26 |
| Reads, writes and deletes; writes among them of unknown outcome | 557,580; 2,536 | 305,736; 1,045 |
| Key histories, all linearizable; those of 100 or more operations | 15,796; 849 | 4,314; 342 |
| Whole scans, all exact | 21,027 | 6,041 |
| Restores that succeeded; were cancelled; had a damaged file | 168; 34; 45 | 56; 13; 13 |
| Backups whose cut was checked | 85 | 40 |
| Throttled restores within P5's bound, none moving a replica or naming a node | 12 of 12 | 3 of 3 |

In 370 s of load, the thirteen met four power cuts of all twelve servers, three of one machine or zone, two partitions both ways, two one way and three pauses.
One node was destroyed and replaced. None of the twelve exited by itself or logged a damaged disk.

**New: a slow node behind a throttling store.** In one more restore, outside the table, one of nine nodes had its disk capped at 1 MiB/s. The job succeeded in 19.7 s,
against 18.1 s without the cap. It named only that node and moved its 46 replicas, and all 3,000 tables were exact. The checker has no rules for this case, and failed it
on three that assume no faults: balance, named nodes and zones. The model therefore judged those by the promises. The most replicas on a node were 1.239 times the mean, and
leaders 1.174. Bytes reached 1.254, but are bounded only with no faults. 24 shards doubled up in a zone, as is allowed, since the slow node's two zone mates were at P5's maximum of 57.

The needless warning about a compaction that Pebble will retry appeared once.

Not checked: the 15 s wait itself, since neither the record nor the logs say when or why the capped node's replicas moved; its refilling afterwards; harm to single files;
a destroyed coordinator's machine; and the rest of the ninth pass's list. The destroyed node's log was lost with it, but showed no error just before. These few runs say little about rare faults.

## Twelfth pass

At bd769f8, **no run lost an acknowledged write, gave a wrong answer or a false exit status, or showed part of a table or group**. One hang and three smaller
faults remain, and are listed below. Earlier commits that it checked broke three promises.
Another model wrote a fourth harness from the requirements, the manual, `--help`, the client's `go doc` and this page. It wrote none of Longshore and read none of its
product source. Once the harness ran, it also reviewed the tests that had changed since the first release.

**Method.** One program records what the Go client and the command line send and get back, and another judges the record.

| Promise | Checked by |
|---|---|
| P1, P3 | Restores of new heavy-tailed data follow each other, and are paused, cancelled or interrupted. Whole scans and the job's totals must equal checksums computed from the source. Clients' writes to a newly opened table must survive |
| P2, `--group-by`, `table wait` | Once any read, write, listing, wait or exit status shows a table open, no later request may find it, or a table of its group, hidden |
| P4, P5, zones | The list of shards at success in runs without faults, and at the end of every run. Every 2 s, each shard with two replicas in a zone must say so |
| P6, partial backups | Each name is created, renamed and dropped once, sometimes with Ctrl-C. The last listings of tables and jobs must agree with every success and refusal. A damaged file must fail only its group, and then `backup` and `export` must need `--allow-partial` |
| P7 | Porcupine checks 240 keys, and a refused write counts as not applied. Each backup is restored, and must be one cut of two writers' numbered keys |
| P9, P10, Zstandard | Scripted sessions: the 85% limit, `--emergency`, restarts and drops on full disks, a flipped bit that no client reads, `recover --shard`, and files exchanged with the first release |
| P11, P12, clean stops, `status` | 48 keys are each read and written every 0.4 s. The longest gap in a fault is held to a limit, and `status` must name the node or path |

On one machine, clusters of 3 to 18 nodes ran in a network namespace. Each process had its own ext4 image in memory, 70% filled by another file. A power cut shut that
file system down without flushing it. The machine's load average was 40 to 200. The thirteen virtual machines were three coordinators, nine nodes in three zones, and one
for the store and the clients. Their nodes' 8 GB disks were 72% full, of which 68 points were another file.

To test old disks, one member is cut off while the other two take writes. One of those two is then rolled back or emptied, and the other stays away.
The old disk may be a second old, or restarted several times in isolation. In each such trial the keys or the catalog concerned stayed unavailable, and no answer was wrong.

23 doctored records, such as a stale read, half a group, a refused drop that happened and a silent partial backup, must each fail the checker. All did.

| What | One machine, 61fa30e to 5aa86e9, seven runs | Thirteen machines, 05a8005 | One machine, bd769f8, three runs | Thirteen machines, bd769f8 |
|---|---|---|---|---|
| Periods of faults | 94 | 13 | 35 | 13 |
| Reads, writes and deletes, all linearizable | 1,459,183 | 296,045 | 561,208 | 252,212 |
| Whole scans, all exact | 10,023 | 1,379 | 4,106 | 1,153 |
| Restores that succeeded; were cancelled; had a damaged file | 277; 107; 109 | 38; 15; 18 | 129; 41; 48 | 33; 9; 14 |
| Backups whose cut was checked | 423 | 78 | 159 | 64 |
| Table commands that succeeded; were refused; had an unknown outcome | 15,179; 402; 550 | 2,071; 118; 108 | 6,222; 109; 156 | 1,915; 109; 94 |

Each run on the thirteen had six power cuts of all twelve servers and three of one. The scripted sessions' 46 checks passed at bd769f8, and nodes on the thirteen peaked at 147 MiB in their last start.

| Longest gap for a key at bd769f8, in seconds | One machine | Thirteen machines |
|---|---|---|
| After a power cut of everything, with one machine absent, from the restart | 3.7 | 3.4 |
| A zone away, also while others restart | 4.8 | 5.0 |
| One broken path | Under 1 | 3.7, when it also cut the clients from a node |
| A clean stop; one full disk | Under 1 | Under 1 |
| A node's frozen disk | 7.1 | Not tried |

**Found on earlier commits**

1. **P9: drops waited for a move that full disks had stopped.** All disks filled while a shard was moving. Four drops and two renames hung for 34 to 44 s, until space was freed. After the fix it did not recur in six trials, but only one of the two before it had shown it.
2. **P6: `table wait` succeeded after its restore was cancelled,** on the tables that were left. This happened twice under load, and then in 8 of 96 waits of a session written for it. After b76c404, none of 96 did, in each of two sessions.
3. **P12: `status` did not name a silent path from a node to the store** during 45 s of short jobs. With a long job on a later commit, it did in 3 s.

**Still open at bd769f8.** The checker's rules flag none of these. They were found by reading its records, and the first two were then repeated alone.

1. **P6: `restore` hangs without a word if it is submitted just as the leading coordinator's disk freezes.** Another coordinator leads after 3 s, but the command waited until
   the disk thawed: 30 s once, and 85 s when repeated. It then ran normally.
2. **P12: one node's silent path to the store pauses a backup for about 44 s.** The job names the node, and in the repeat it then ended by itself.
3. **P12: `status` names a path to the store only while that node has downloads.** In another 45 s of that fault it named no path.
4. `status` exits with 0 while a coordinator's disk is frozen or full.

**Faults of the harness.** It restarted one virtual machine's node before the old process had freed its port, so that run never reached its closing `verify` and balance checks.
Two runs failed the closing balance check, which came 8 s after the last repair and not at a job's success; it now waits up to 90 s for the balancer. One rule expected the tables of a restore that had been rightly refused.
One session was too slow, and was stopped and rewritten.

**The changed tests.** Three were weaker than the promises. Plans were held only to 1.25, and a simulation's bound on bytes had become one on counts that success implies. Both were tightened.
The third remains: `lab chaos` never breaks the path to the store under `--source store`. A test of `internal/node/load` and this harness cover that case.

Not checked: speeds, P8 beyond peak memory, `ui`, certificates, plain gRPC clients, read-only disks, `recover --gone` and `--catalog`, the order of `--first`, destroyed machines, torn blocks, and disks that are
72% full of Longshore's own data. Beside faults, P4 and P5 were not judged at each success, and doubling up was checked for being reported, not for being necessary. These few runs say little about rare faults.
