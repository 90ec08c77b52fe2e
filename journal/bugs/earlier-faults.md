# What became of the faults that were known at the second release

An independent reading of the journal, the manual and the history listed these. Bugs that were shown on real processes have [files of their own](README.md).

## Faults

| Fault | Outcome |
|---|---|
| A restore hangs on a frozen leader; `status` misses a coordinator's bad disk | [Fixed](frozen-leader-disk.md) |
| Rot survived two background checks, once | [Probably the trial's error](unsteady-tests.md), which is mended |
| A power cut during a change of witnesses | [Fixed](stamp-outlives-repair.md) |
| A zone away, and two quick restarts | [Fixed for clean stops; after a crash, safety needs the wait](needless-waits-for-witnesses.md) |
| A copy stuck after forgotten connections | [Fixed](snapshot-on-a-dead-connection.md), by a match of symptoms; [another cause](split-at-a-files-last-key.md) would look the same |
| A shard doubled up during a zone outage | [The trial's error](unsteady-tests.md) |
| A long stall after forgotten connections | [Fixed](dead-connection-kept.md) |
| A silent path to the store pauses a backup, and `status` misses it | [Fixed](silent-path-to-the-store.md) |
| Packs that may never be deleted | [No leak](unsteady-tests.md): in 16 fault runs no unused pack lasted 20 s |
| A race in gRPC's back-off | [Fixed](backoff-reset-race.md) |
| An old disk that names other witnesses | [Fixed](old-disk-names-other-witnesses.md) |
| A late try outlives its refusal | Fixed, [for coordinators](refused-removal-acts-later.md) and [in general](try-outlives-its-answer.md) |
| Cut input imports as a whole backup | [Fixed for exports](cut-export-imports.md). Other programs' input has no end mark |
| An import deletes an earlier backup | [Fixed](import-sweeps-earlier-backup.md) |
| A failed sync stops the process | Not a bug: nothing that it confirmed is lost, and it starts again |
| Memory under bursts of large values | [Fixed](bursts-of-large-values.md) |
| Repair stalls on four nodes | [Fixed](second-failure-stalls-repair.md) |
| A drained witness is stopped too early | [Fixed](safe-to-stop-ignored-witnesses.md) |
| A second zone fails just after the first returns | [Fixed](needless-waits-for-witnesses.md) |
| Other waits that need an operator | Limits, in [the promises](../../docs/promises.md#one-absent-machine) |
| Two disks rolled back together | A limit that the first release stated |
| `recover` refuses a survivor that missed a split or merge, and keeps dropped pairs | [Mostly fixed](survivor-missed-a-split.md); the README has what is left |
| A damaged leader with no coordinator | [Fixed](damaged-leader-without-catalog.md) |
| Replicas are compared only by `verify` | A limit. No divergence has been seen |
| A stuck job holds every name | [Fixed](huge-stuck-job-holds-all-names.md), but for jobs that earlier releases began |
| Denied files fail tables, or hold up others | Fixed: [the first](denial-without-the-right-to-list.md) and [the second](archived-files-hold-up-other-tables.md) |
| A very slow store counts as hung | [Fixed](very-slow-store-counts-as-hung.md) |
| `table wait` fails if a table opened and was dropped while it reconnected | Not a bug: success would say that the table is ready now, and it is gone |
| `verify` failed once on good data, on 150 machines | Not examined again; it needs many machines |
| Unexplained stalls with packet loss and on 900 nodes; two slow failovers; slow puts in a rolling restart | Not examined again |
| Starved nodes cannot write | [Fixed where bytes are moving](slow-links.md). A node that has no CPU for 2.5 s still counts as silent |
| Space that does not come back; objects left in the store | Not examined again; both are in the manual |
| A job's figures and causes are wrong | [One fixed](lost-shards-counted-as-done.md); the others are estimates |
| A needless warning about a compaction | Not examined again |
| Any node can pass for any other; an operator reaches the servers' files | Limits, in [Deploying](../../docs/deploy.md) |
| The manual's list of known faults was incomplete | Replaced by the README's known issues |

## Tests

| Test | Outcome |
|---|---|
| `TestANewSet`, the store's path in the trials, 15 s for 10 s, a coordinator's crash in an install | [Strict again](unsteady-tests.md), by an independent reading |
| The simulation steered round a wait after quick restarts | `TestCleanStopsInQuickSuccessionWhileAZoneIsAway` aims at it |
| Three of the loader's tests were loosened | Mostly guarded by others. Not guarded: hedging beside a copying follower, and real refusals with a leader that has not begun |
| The governor's test allows more congestion | Not examined again; it concerns only pacing |
| The bound of 1.05 at success was dropped | Stays dropped. The bound of 1.25 is now [held at every success](success-past-the-bounds.md) |
| Nine tests went with redesigns | The two hangs and zones are guarded. Weaker: hiccups may now move work, and work need not return to a node that recovers. Not guarded: a throttling store delays a verdict, and a node at 0.3 of the speed is named |
| The trial of forgotten connections gained 5 s of calm | It stays, since the promised wait of 4 s is longer than the calm was. Nothing holds writes to 4 s amid other faults |
| `TestARolledBackDiskIsNeverBelieved` excuses any number of rollbacks | Unchanged. `TestARolledBackDiskDoesNotElectAMemberThatMissedWrites` has no excuse, but has not been seen to fail |
| Tests that fail on starved machines | [Two are steadier](unsteady-tests.md). `TestCommandLimits`, `TestALongEntryCrossesASlowLink` and `TestAChangeOfMembersIsTriedAgainAfterAFullLog` are unchanged. They passed 2, 4 and 4 runs on a core shared with 20 busy loops |
| No clean run of 200 fault seeds | Seeds 720001 to 720200 passed at b2eaf3b, on a busy machine, with none rerun or left out |
| Endless split and merge had no test | `TestAHalfThatASplitAcceptsIsNotSmall` |
