# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and the wrong guesses. Figures
here are those of their day; [the current ones](../docs/performance.md) are in the manual.

## Rules from bugs

Before you change an area, read its page. Each rule links to the [bug reports](bugs/README.md) that taught it.

| Page | Code |
|---|---|
| [Disks and the storage engine](rules/storage.md) | `storage/engine`, `storage/space`, `process` |
| [Replication and recovery](rules/replication.md) | `replication`, `node`, `keeper`, `coordinator/catalog`, `coordinator/keptlog` |
| [Object stores and backups](rules/stores.md) | `storage/objstore`, `storage/finalize`, `storage/repository`, `node/load`, `node/upload` |
| [Jobs, balancing and status](rules/coordinator.md) | `coordinator` |
| [Connections and clients](rules/network.md) | `transport`, `client` |
| [Commands](rules/commands.md) | `cli` |
| [Tests](rules/tests.md) | Everywhere |

## Restoring

- [The baseline](restore/baseline.md)
- [The backup format](restore/backup-format.md)
- [Recovery points: files with changes on top](restore/recovery-points.md)
- [A recovery point every minute](restore/a-point-every-minute.md)
- [Recovery points from changed keys](restore/points-from-keys.md)
- [A standing backup keeps its own retention](restore/standing-retention.md)
- [New tables in a standing backup's points](restore/new-tables-in-points.md)
- [A standby as a series of hidden restores](restore/standby.md)
- [Patches through the shards' logs](restore/patches.md)
- [Points and standbys at full density](restore/standby-at-density.md)
- [Comparing live tables with a point, and rolling them back in place](restore/rollback.md)
- [Prunes that race](restore/prunes-that-race.md)
- [Split keys](restore/split-keys.md)
- [Two-phase splitting](restore/two-phase-split.md)
- [Placement](restore/placement.md)
- [Getting backup files into the storage engine](restore/ingest.md)
- [Attaching tiny files in packs, or rewriting them into one](restore/packs-or-rewrite.md)
- [Reading back on one replica or on all](restore/read-back.md)
- [CPU per byte with no caps](restore/cpu-per-byte.md)
- [Fewer bytes and less CPU on real data](restore/real-data.md)
- [A node that holds 720 GB](restore/dense-node.md)
- [How much a node has in flight](restore/download-pacing.md)
- [Direct, shared or adaptive downloads](restore/shared-downloads.md)
- [A source for each file](restore/file-sources.md)
- [Who decides whether replicas share downloads](restore/who-decides-to-share.md)
- [Keeping the disk's queue short](restore/disk-queue.md)
- [Pacing on weak machines](restore/weak-machines.md)
- [Pacing from just above the capacity](restore/pacing-from-above.md)
- [Counting what clients use of a link](restore/clients-first-on-links.md)
- [Telling a link's queue from delay elsewhere](restore/foreign-delay.md)
- [One shard's queue of writes](cluster/write-queues.md)
- [One SHA-256 for three replicas](restore/one-sha-256.md)
- [Which replica hashes and reads back](restore/who-checks.md)
- [CPU on fast hardware: restores over HTTPS, verify and export](restore/fast-hardware.md)
- [From the store's socket to the disk, on one core](restore/past-the-cache.md)
- [The CPU of backups, points and encryption](restore/cpu-of-backups-and-points.md)
- [Proving damage, and checking a store before a restore](restore/proving-damage.md)
- [One rule for moving work](restore/one-scheduling-rule.md)
- [Nodes that only looked slow](restore/false-slow-nodes.md)
- [Moving less](restore/moving-less.md)
- [Tracing moves, and a zone that ends late](restore/tracing-moves.md)
- [Placing each replica once, when nodes and zones fail at the peak](restore/placing-once.md)
- [Nodes that go away and come back](restore/absent-nodes.md)
- [Nodes that are up but get little done](restore/failing-nodes.md)
- [First tables, rate limits and jobs side by side](restore/steering.md)
- [Opening tables before every copy has loaded](restore/early-open.md)
- [Keeping late replicas' logs short, and their replay out of clients' way](restore/late-logs.md)
- [Tables that are wanted first](restore/first-tables.md)
- [Groups, ranks and a time for each table](restore/groups-and-ranks.md)
- [Replacing live tables, and verifying without keeping](restore/replace-and-verify.md)
- [Saying when a restore will end](restore/expected-time.md)
- [Reading from S3](restore/store-client.md)
- [Google Cloud Storage and Azure](restore/other-clouds.md)
- [Stores that fail files, change or are lost](restore/failing-stores.md)
- [Keeping node memory flat](restore/node-memory.md)
- [One history for each repository](restore/one-history.md)
- [Only an operator changes a repository's owner](restore/owner-by-word.md)
- [What prunes and copies read](restore/what-prunes-and-copies-read.md)
- [Late requests](restore/late-requests.md)
- [Every unfinished shard has a reason, and every simulation ends healed](restore/what-a-shard-waits-for.md)
- [What a repository can prove](restore/what-a-repository-proves.md)
- [Room and memory for patches](restore/room-for-patches.md)
- [A rollback goes on under a new leader](restore/resuming-a-rollback.md)
- [Three faults that a store's answers cannot settle](restore/what-no-store-can-show.md)
- [Finding every object without lengthening a move](restore/searching-ahead-of-a-freeze.md)
- [A rollback reads every pair, and skips only downloads](restore/rollback-reads-everything.md)

## The cluster

- [Jobs apart from the leader](cluster/jobs-apart-from-the-leader.md)
- [Freezing a cluster by the node](cluster/freezing-a-cluster.md)
- [How the coordinator drives nodes](cluster/orders-and-reports.md)
- [The balancer](cluster/balancer.md)
- [Spreading load](cluster/spreading-load.md)
- [Slow members, and copies of busy shards](cluster/slow-members.md)
- [Zones before evenness, and room as a share of the disk](cluster/zones.md)
- [Repair at the speed of the links](cluster/repair-speed.md)
- [Stopping a process without a failover](cluster/clean-stop.md)
- [Making a refusal final](cluster/final-refusals.md)
- [Jobs that said more than they knew](cluster/jobs-that-said-too-much.md)
- [Old disks](cluster/old-disks.md)
- [One absent machine](cluster/one-absent-machine.md)
- [Twins: two runs under one name](cluster/twins.md)
- [Simulating replication](cluster/replication-simulation.md)
- [Raft's memory](cluster/raft-memory.md)
- [Holding every process to its memory](cluster/large-writes.md)
- [Keeping writes from waiting for other shards' attaches](cluster/write-buffer.md)
- [Full, frozen and damaged disks](cluster/full-disks.md)
- [Holes in a database](cluster/holes.md)
- [Finding and repairing damage that nobody reads](cluster/damage-at-rest.md)
- [One list of problems for `status`, metrics and alerts](cluster/status.md)
- [Cluster versions, and upgrades without an outage](cluster/versions.md)
- [One migration instead of guesses about earlier releases](cluster/one-migration.md)
- [Idle groups](cluster/idle-groups.md)
- [Replication, read against the Raft library and Pebble](cluster/audit-raft.md)
- [How coordinators found their group and rejoin it](cluster/coordinator-membership.md)
- [Keeping the catalog's log on nodes](cluster/catalog-keepers.md), which replaced [the survey after a rebuild](cluster/survey-after-a-rebuild.md)
- [Telling a new cluster from one that has lost its disks](cluster/founding.md)
- [Which nodes may join a forced recovery](cluster/lineages.md)
- [A node that restarts while the catalog is down](cluster/restart-without-catalog.md)
- [Serving clients: hidden tables, fences and unknown outcomes](cluster/serving.md)
- [When a client may repeat a write](cluster/client-retries.md)
- [Conditions and batches](cluster/conditions-and-batches.md)
- [Loads, gets, puts and exports](cluster/client-throughput.md)
- [The CPU of bulk writes, backups of written data, and multi-gets](cluster/write-path.md)
- [Splitting and merging live shards](cluster/split-merge.md)
- [One cut across many shards, without clocks](cluster/backup-cut.md)
- [A cut that wakes no idle shard](cluster/a-cut-that-wakes-nobody.md)
- [One port, and leaving a silent coordinator](cluster/transport.md)
- [Broken paths](cluster/broken-paths.md)
- [A name in each process's certificate](cluster/process-credentials.md)
- [Limits in the certificate, and revocations that only grow](cluster/credentials.md)
- [Admitting requests by bytes, and sharing out descriptors](cluster/admission.md)
- [Deleting only on proof](cluster/deleting-on-proof.md)
- [An install deletes nothing until the new copy is in place](cluster/installs.md)
- [What a recovery did not use is left to the operator](cluster/unused-copies.md)
- [Waits and assumptions that safety needs](cluster/waits-that-safety-needs.md)
- [Recovering a shard whose parts are on different nodes](cluster/recovering-in-parts.md)
- [Two worlds that look alike](cluster/worlds-that-look-alike.md)
- [One verdict for each disk, node and shard](cluster/verdicts.md)
- [What a panic in the coordinator ends](cluster/surviving-panics.md)
- [What no rule can tell, and what was fixed instead](cluster/what-cannot-be-told.md)

## Scale

- [The large benchmarks](scale/scale-results.md)
- [Listing a million files to 150 nodes](scale/listing-files.md)
- [The census and the coordinator's lock](scale/census-and-the-lock.md)
- [The leader's work follows what changed](scale/work-follows-change.md)
- [The leader at a million shards](scale/a-million-shards.md)
- [Applications that ask whether their tables are back](scale/rush-of-clients.md)
- [What a replica costs to start](scale/cheap-replicas.md)
- [When every group wakes at once](scale/taking-turns.md)
- [An overload that outlasts its cause](scale/overload.md)
- [Planning shards by their rewritten size](scale/shards-by-rewritten-size.md)
- [Not waiting for the leader](scale/not-waiting-for-the-leader.md)
- [Sleep as a shard's normal state](scale/sleeping-shards.md)
- [A restart of a thousand nodes, and who goes first](scale/meeting-a-thousand-nodes.md)
- [Queues that look like failing nodes](scale/queues-and-blame.md)
- [A thousand nodes on one machine](scale/thousand-nodes.md)
- [Measuring on many machines](scale/many-machines.md)
- [The new pacer, early opening and the new leader on real machines](scale/real-machines-again.md)
- [Fewer moves, turns at recovery and the new cut on real machines](scale/real-machines-third-time.md)
- [A restore on real machines whose cores are full](scale/full-cores.md)
- [Where the time goes, on real machines](scale/where-the-time-goes.md)
- [Loading on one core](scale/one-core.md)
- [What 720 GB on a node broke](scale/full-density.md)
- [A thousand nodes, three times in a row](scale/a-thousand-nodes.md)
- [A restore on starved cores](scale/starved-cores.md)
- [The leader before the first byte, and at a million shards](scale/before-the-first-byte.md)
- [What a small request costs on one core](scale/small-requests.md)
- [Thin disks, and files made on request](testing/thin-disks.md)

## Tools and tests

- [Test tiers, and CI in stages](testing/tiers.md)
- [What sets the length of CI](testing/length-of-ci.md)
- [The whole system on a simulated clock](testing/whole-system.md)
- [Fault tests](testing/chaos.md)
- [Timing and testing a switch](testing/timing-a-switch.md)
- [Fault tests for trouble that lasts](testing/lasting-faults.md)
- [Kills and real power cuts during start-up and loads](testing/kills-and-power-cuts.md)
- [Importing CSV, TSV and JSON records](testing/importing-records.md)
- [Importing Parquet, in parts](testing/importing-parquet.md)
- [The classic baseline](testing/classic-baseline.md)
- [Where the command line was slower than the Go client](testing/client-speed.md)
- [An independent check of the promises](testing/independent-check.md)
- [An independent test of the standing backup, replacement and the runbook](testing/standing-backup-and-runbook.md)
- [Link caps for the benchmarks](testing/link-caps.md)
- [Benchmarks for machines that differ, and disks that queue](testing/unequal-benchmarks.md)
- [Knowing which local processes are ours](testing/local-processes.md)
- [Other systems' bugs, tried on Longshore](testing/other-systems-bugs.md)
- [A newcomer's review](testing/review.md)
- [The code against its libraries](testing/audit-libraries.md)
- [The last review](testing/last-review.md)
- [Measuring it all again](testing/final-measurement.md)
- [Opening tables early, measured at full scale](testing/early-open-at-full-scale.md)
- [Thirty nodes, many shards and weak machines, against the third release](testing/against-the-third-release.md)
- [Three releases compared](testing/three-releases-compared.md)
- [An independent test of file checks, the catalog and refills](testing/files-catalog-and-refills.md)
- [An independent test of the catalog, and of restarts and outages](testing/catalog-and-outages.md)
- [An independent test of groups that begin asleep](testing/groups-that-begin-asleep.md)
- [An independent test of cuts, points and prunes](testing/cuts-points-and-prunes.md)
- [An independent test of prunes and copies beside damage and other clusters](testing/last-sound-point.md)
- [An independent test of reads, writes and batches](testing/reads-writes-and-batches.md)
- [An independent test of credentials](testing/credentials.md)
- [An independent check of the promises, with the new features together](testing/promises-together.md)
- [CPU regressions after the first release](testing/cpu-regressions.md)
- [The web page](testing/web-page.md)
- [What the fixes after the fourth release cost](testing/cost-of-the-fixes.md)
- [What the new owner rules, budgets and points cost a restore](testing/cost-at-616ae236.md)
- [What sleeping shards, counted links and patches cost a restore](testing/cost-at-fc5a6dea.md)
- [The last comparison with the fifth release](testing/cost-at-670b9049.md)
- [Every benchmark row, as of 956021aa](testing/every-row.md)
- [What loading during the plan, and the faster paths, cost a restore](testing/cost-at-eebf8c7c.md)
- [What the cures for jobs that never end cost a restore](testing/cost-at-a6d00d3d.md)
- [The main rows after the last fixes](testing/cost-at-a6ea6d3b.md)
- [Checks that were given back](testing/strict-again.md)
- [Tests that had been weakened, and what CI left out](testing/restored-demands.md)
- [Documents that disagreed](testing/disagreeing-documents.md)
- [Promises that the sixth release narrowed](testing/narrowed-promises.md)
- [Leads on repositories, backups and stores](testing/leads-on-backups.md)
- [Leads on clients and limits](testing/leads-on-clients.md)
- [Leads on disks, fences, rescue and nodes](testing/leads-on-disks.md)
- [Leads on jobs and `status`](testing/leads-on-jobs.md)
- [Cases that no test had run](testing/cases-never-run.md)
- [Known issues, and the fixes that were tried for them](testing/attempts-that-were-not-kept.md)
- [Limits that no fix removes](testing/limits-that-no-fix-removes.md)
- [Why the seeded test of repositories missed four bugs](testing/chains-of-copies.md)
- [What became of the faults that were known at the fourth release](testing/outcomes.md)
- [Which test guards each of the fifth release's wrong answers](testing/tests-of-the-cures.md)
- [`import` does not guess how cells are quoted](testing/import-without-guessing.md)
- [What `import` can and cannot tell about a partial input](testing/what-import-cannot-see.md)
- [Two changes to the fault tests' operator](testing/harness-after-the-cures.md)
- [What the root cures cost](testing/cost-of-the-root-cures.md)
- [The lab's rows after the work on full cores](testing/cost-of-the-work-on-full-cores.md)
- [A model of weak machines, in the lab and in the simulation](testing/weak-fleet.md)
- [Showing in tests what had only been seen](testing/showing-what-was-only-seen.md)
