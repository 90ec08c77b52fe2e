# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and the wrong guesses. Figures
here are those of their day; [the current ones](../docs/performance.md) are in the manual.

## Restoring

- [The baseline](restore/baseline.md)
- [The backup format](restore/backup-format.md)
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
- [Keeping the disk's queue short](restore/disk-queue.md)
- [Proving damage, and checking a store before a restore](restore/proving-damage.md)
- [One rule for moving work](restore/one-scheduling-rule.md)
- [Nodes that only looked slow](restore/false-slow-nodes.md)
- [Nodes that go away and come back](restore/absent-nodes.md)
- [First tables, rate limits and jobs side by side](restore/steering.md)
- [Tables that are wanted first](restore/first-tables.md)
- [Groups, ranks and a time for each table](restore/groups-and-ranks.md)
- [Saying when a restore will end](restore/expected-time.md)
- [Reading from S3](restore/store-client.md)
- [Keeping node memory flat](restore/node-memory.md)

## The cluster

- [How the coordinator drives nodes](cluster/orders-and-reports.md)
- [The balancer](cluster/balancer.md)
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
- [Full, frozen and damaged disks](cluster/full-disks.md)
- [Holes in a database](cluster/holes.md)
- [Finding and repairing damage that nobody reads](cluster/damage-at-rest.md)
- [One list of problems for `status`, metrics and alerts](cluster/status.md)
- [Idle groups](cluster/idle-groups.md)
- [Replication, read against the Raft library and Pebble](cluster/audit-raft.md)
- [How coordinators found their group and rejoin it](cluster/coordinator-membership.md)
- [A rebuilt catalog learns from its shards before it gives orders](cluster/survey-after-a-rebuild.md)
- [Serving clients: hidden tables, fences and unknown outcomes](cluster/serving.md)
- [When a client may repeat a write](cluster/client-retries.md)
- [Splitting and merging live shards](cluster/split-merge.md)
- [One cut across many shards, without clocks](cluster/backup-cut.md)
- [One port, and leaving a silent coordinator](cluster/transport.md)
- [Broken paths](cluster/broken-paths.md)
- [Admitting requests by bytes, and sharing out descriptors](cluster/admission.md)

## Scale

- [The large benchmarks](scale/scale-results.md)
- [Listing a million files to 150 nodes](scale/listing-files.md)
- [The census and the coordinator's lock](scale/census-and-the-lock.md)
- [Applications that ask whether their tables are back](scale/rush-of-clients.md)
- [A thousand nodes on one machine](scale/thousand-nodes.md)
- [Measuring on many machines](scale/many-machines.md)
- [Loading on one core](scale/one-core.md)

## Tools and tests

- [Fault tests](testing/chaos.md)
- [Fault tests for trouble that lasts](testing/lasting-faults.md)
- [Kills and real power cuts during start-up and loads](testing/kills-and-power-cuts.md)
- [The classic baseline](testing/classic-baseline.md)
- [Where the command line was slower than the Go client](testing/client-speed.md)
- [An independent check of the promises](testing/independent-check.md)
- [Link caps for the benchmarks](testing/link-caps.md)
- [Benchmarks for machines that differ, and disks that queue](testing/unequal-benchmarks.md)
- [Knowing which local processes are ours](testing/local-processes.md)
- [Other systems' bugs, tried on Longshore](testing/other-systems-bugs.md)
- [A newcomer's review](testing/review.md)
- [The code against its libraries](testing/audit-libraries.md)
- [The last review](testing/last-review.md)
- [Measuring it all again](testing/final-measurement.md)
- [CPU regressions after the first release](testing/cpu-regressions.md)
- [The web page](testing/web-page.md)

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test. [The README](../README.md#known-issues) says which are open.

- [What became of the faults that were known at the second release](bugs/earlier-faults.md)
- [A rebuilt catalog served an abandoned load in place of a table's real shard](bugs/abandoned-load-adopted.md)
- [A node aborted at start with a low limit on open files](bugs/abort-with-few-descriptors.md)
- [Pebble's absurd size for part of a file cost a disk its reserve](bugs/absurd-size-lost-the-reserve.md)
- [`status` advised dropping a table that the last disk had whole](bugs/advice-drops-a-whole-table.md)
- [After a catalog rebuild, the advised recovery brought a dropped table back](bugs/advised-recovery-revives-dropped-table.md)
- [Many archived or denied files held up other tables](bugs/archived-files-hold-up-other-tables.md)
- [Cutting gRPC's back-off short could crash a process](bugs/backoff-reset-race.md)
- [A backup straight into a mount point did not wait for its share](bugs/backup-into-a-mount-point.md)
- [A backup over a slow link threw its work away, and might never end](bugs/backup-over-a-slow-link.md)
- [A backup waited for one slow node](bugs/backup-stays-on-slow-node.md)
- [A backup or an import succeeded without its files](bugs/backup-without-proof.md)
- [A bad sector in the log database that was met at start-up stopped every start](bugs/bad-sector-at-start-up.md)
- [One bad sector, met when everything restarts, stops a small cluster until an operator acts (open)](bugs/bad-sector-stops-small-cluster.md)
- [After a catalog rebuild, a last copy that had missed a split counted as no copy](bugs/both-recoveries-refuse-copy-before-split.md)
- [After a power cut, a damaged coordinator with the longest log kept the catalog down](bugs/broken-replica-blocks-election.md)
- [A burst of puts filled a log volume for good](bugs/burst-fills-log-volume.md)
- [A burst of table changes ended with `outcome unknown` on a healthy cluster](bugs/burst-of-table-changes-ends-unknown.md)
- [Large puts can still fill a very small volume (open)](bugs/burst-outruns-compactions.md)
- [A burst of large values took a node's memory far past its budget (open for writes)](bugs/bursts-of-large-values.md)
- [A busy volume hid a frozen one](bugs/busy-volume-hides-frozen-one.md)
- [With the coordinators down, cached routes did not always work](bugs/cached-routes-need-the-catalog.md)
- [A backup that was cancelled while its share was away left its objects](bugs/cancel-without-the-mount.md)
- [`recover --catalog --dry-run` accepted any folder](bugs/catalog-dry-run-checks-nothing.md)
- [A full disk filled itself to the last byte when another node crashed](bugs/catching-up-fills-a-disk.md)
- [A change of witnesses can stay unfinished while a zone is away (open)](bugs/change-of-witnesses-stays-unfinished.md)
- [`inspect --check` called a sound file damaged](bugs/check-blames-sound-files.md)
- [A clean stop beside paused peers failed, and blamed the disk](bugs/clean-stop-blames-the-disk.md)
- [A clean stop cut off a write that arrived late](bugs/clean-stop-cuts-off-a-late-write.md)
- [Clean-up removed a link to a directory](bugs/clean-up-removes-link.md)
- [Clean-up deleted the files of a backup that had a root](bugs/clean-up-without-proof.md)
- [The original of a cloned witness could prove an old disk](bugs/cloned-witness.md)
- [A cloned or woken process voted with an old disk](bugs/clones-vote.md)
- [A large cluster on starved machines never started](bugs/connection-storm.md)
- [Rewriting another program's files filled the disks](bugs/conversion-filled-disks.md)
- [A crash during start-up emptied an intact disk](bugs/crash-in-start-up.md)
- [An export that was cut at a line's end imported as a whole](bugs/cut-export-imports.md)
- [Damage at a shard's edge broke replicas, or stopped repair for good](bugs/damage-at-an-edge.md)
- [A deleted pack, and a bad sector in the log database, were never repaired](bugs/damage-that-checks-missed.md)
- [With the coordinators down, a damaged replica kept leading](bugs/damaged-leader-without-catalog.md)
- [A separate data volume could fill unnoticed](bugs/data-volume-fills.md)
- [Callers with short deadlines kept a dead connection for 20 s](bugs/dead-connection-kept.md)
- [A put that ran out of time did not always match `context.DeadlineExceeded`](bugs/deadline-not-matched.md)
- [Reading a manifest left up to 4 MiB in use for each core](bugs/decoder-keeps-page-buffers.md)
- [A job that waited for a thaw hid all later trouble with the store](bugs/deferred-job-hides-trouble.md)
- [A job stayed paused for minutes after a refused file was served again](bugs/deferred-table-probed-slowly.md)
- [Shards stayed apart after their few large values were deleted](bugs/deleted-large-values-keep-shards.md)
- [Deletes filled full disks for good](bugs/deletes-fill-full-disks.md)
- [On full disks, deleting large values freed no space](bugs/deletes-free-no-space.md)
- [Without the right to list, a denied file failed its table](bugs/denial-without-the-right-to-list.md)
- [A disk from before a merge counted as no copy](bugs/disk-from-before-a-merge.md)
- [`recover --shard` never ended for a disk from before a split and a merge](bugs/disk-from-before-a-split-and-a-merge.md)
- [`..` named another backup](bugs/dotdot-names-another-folder.md)
- [A restore just after a node was added could succeed with a shard doubled up](bugs/doubled-up-after-a-node-was-added.md)
- [`node drain` misjudged nodes that had no session](bugs/drain-misjudges-absent-nodes.md)
- [A drop stopped a shard's reads when `log/` was on a full volume](bugs/drop-beside-full-log-volume.md)
- [A drop did not free space on a full disk that had missed a put](bugs/drop-misses-a-full-disk.md)
- [A drop waited for one leader with no free byte](bugs/drop-waits-for-one-leader.md)
- [For a moment after a rebuild, a dropped table was listed as ready](bugs/dropped-table-listed-after-a-rebuild.md)
- [Dropping tables during a backup filled every disk](bugs/drops-fill-disks.md)
- [An earlier `recover --catalog` won over a later one](bugs/earlier-rebuild-beats-a-later-one.md)
- [A backup whose folder was emptied gave advice that could not work](bugs/emptied-backup-folder.md)
- [An empty internal request crashed a node](bugs/empty-cut-request.md)
- [A rebuilt catalog lost the empty tables that it had never heard of](bugs/empty-table-left-no-trace.md)
- [A failed request blamed a follower](bugs/error-blames-a-follower.md)
- [A backslash in a glob's class selected other tables](bugs/escape-in-a-class.md)
- [Beside a node whose certificate had expired, a restore neither ended nor paused](bugs/expired-node-stalls-restore.md)
- [A process whose certificate had expired went on leading](bugs/expired-process-keeps-leading.md)
- [Export read far past its budget when values were control characters](bugs/export-of-control-characters.md)
- [An export of tables with long names read too far ahead](bugs/export-of-long-names.md)
- [Export read far past its budget when values of up to 1 MiB were control characters](bugs/export-of-smaller-control-values.md)
- [An export read too far ahead when large values followed tiny tables](bugs/export-reads-far-ahead-after-tiny-tables.md)
- [`export` read four times its promised 128 MiB ahead](bugs/export-reads-far-ahead.md)
- [`export` failed over a slow link if tiny tables came first](bugs/export-slow-link-after-tiny-tables.md)
- [An export passed without a table that it was asked for](bugs/export-unmatched-glob.md)
- [After a failed read in a drop, a replica could keep the dropped table's data](bugs/failed-drop-keeps-the-data.md)
- [A failed `restore --emergency` could not be resumed](bugs/failed-emergency-cannot-resume.md)
- [An outage of reads broke each leader in turn, and left only the laggard](bugs/failed-log-read-breaks-replicas.md)
- [One failed read during a drop erased other tables' writes](bugs/failed-read-in-a-cut.md)
- [One failed read while a snapshot was installed broke the replica](bugs/failed-read-in-an-install.md)
- [With 6, 7 or 11 shards, one full disk of five still paused a restore](bugs/few-shards-pause-restore.md)
- [The simplest documented file was merged and split for ever](bugs/files-without-size-properties.md)
- [A write to a new folder could say that the folder had gone](bugs/first-put-finds-its-folder-gone.md)
- [A frozen shard stayed frozen through a catalog outage if a leader's node lacked the other shard](bugs/freeze-outlasts-a-missing-neighbour.md)
- [A shard that was frozen for a merge served nothing while the catalog was down](bugs/freeze-outlasts-the-catalog.md)
- [A restore hung on a leading coordinator's frozen disk, and `status` said nothing](bugs/frozen-leader-disk.md)
- [One full disk and one crashed node could stop a shard's reads](bugs/full-disk-and-crash-stop-reads.md)
- [With one full disk, a merge that could not finish paused a shard again and again](bugs/full-disk-repeats-a-freeze.md)
- [A full follower refused a large put for good](bugs/full-follower-refuses-a-put.md)
- [`recover --gone` said that nothing was at risk, and gave up the only copy](bugs/gone-says-nothing-is-at-risk.md)
- [A stuck restore of over 1.5 million tables held every name (partly open)](bugs/huge-stuck-job-holds-all-names.md)
- [A hung backup folder stopped coordinators, restores and shutdowns](bugs/hung-backup-folder.md)
- [An import deleted an earlier backup](bugs/import-sweeps-earlier-backup.md)
- [An import succeeded onto the local disk if its share went away while it read](bugs/import-under-an-unmounted-share.md)
- [An import needed the right to list, and found out after its upload](bugs/import-without-listing.md)
- [A job called a table restored before its replicas had stored that, and a rebuild deleted it](bugs/job-counts-a-table-not-yet-stored.md)
- [A member that needed a snapshot counted as running](bugs/lagging-member-counted-as-running.md)
- [Large puts filled a small volume for good](bugs/large-puts-overflow-a-volume.md)
- [A shard's size could miss its last write for good](bugs/last-write-not-measured.md)
- [A rebuilt catalog deleted tables on nodes that started late](bugs/late-nodes-tables-lost.md)
- [A start before a separate data volume was mounted set a sound disk aside](bugs/late-volume.md)
- [Just after a restore succeeded, a node led more shards than the bound allows](bugs/leaders-uneven-just-after-success.md)
- [A truncated listing was taken for a whole one](bugs/listing-without-token.md)
- [After a pause, a live coordinator could be declared gone](bugs/live-coordinator-declared-gone.md)
- [After a cancel, nothing said which tables of a group were in a lost shard](bugs/lost-group-names-no-table.md)
- [A job counted a table whose shard was lost between its publishing and its report](bugs/lost-shard-counts-as-restored.md)
- [A restore counted damaged and discarded shards as done](bugs/lost-shards-counted-as-done.md)
- [`node maintain` counted on a member whose disk had just frozen](bugs/maintain-counted-on-a-frozen-disk.md)
- [A restore that maintenance kept uneven blamed the disks](bugs/maintenance-blamed-on-disks.md)
- [`node maintain` waited for a repair that the maintenance blocked](bugs/maintenance-blocks-its-repair.md)
- [A burst of values of 64 KiB filled a leader's disk for good](bugs/many-small-puts-fill-a-disk.md)
- [A shard stayed unconfirmed beside a table that it had merged across](bugs/merged-shard-after-a-missed-rebuild.md)
- [A merge that was slow to settle was reported as an outage](bugs/merged-shard-called-unavailable.md)
- [A mistyped URL was taken for a folder, or for another prefix](bugs/mistyped-url.md)
- [An old `data/` folder, or another node's, was believed](bugs/mixed-folders.md)
- [A node whose data was on a separate volume could not set its disk aside](bugs/mounted-folder-cannot-be-set-aside.md)
- [A move off two full disks kept their followers from serving reads](bugs/move-stops-follower-reads.md)
- [`TestReplicasMove` failed now and then](bugs/moved-replica-test-raced.md)
- [`[[:digit:]]` in a glob silently meant something else](bugs/named-class-in-a-glob.md)
- [A change of leader let a refused namesake displace a healthy node](bugs/namesake-wins-at-failover.md)
- [Removing a dead coordinator removed a sound node of the same name](bugs/namesakes.md)
- [`s3://b/a%20b` named another backup than it does for the AWS tools](bugs/needless-escapes.md)
- [Groups waited for one absent process where they need not](bugs/needless-waits-for-witnesses.md)
- [After a change of leading coordinator, status no longer named a broken path to the store](bugs/new-leader-forgets-store-paths.md)
- [A moment without file descriptors crashed a node, with no legible reason](bugs/no-file-descriptor-crashes-a-node.md)
- [Two disks with no free byte served no reads once their leader had crashed](bugs/no-reads-without-an-election.md)
- [The catalog from before a rebuild answered until a node reached it (partly open)](bugs/old-catalog-answers-without-nodes.md)
- [The catalog from before a rebuild led again, and nodes deleted the tables made since](bugs/old-catalog-outlives-its-rebuild.md)
- [The catalog from before a rebuild led again, if it had been rebuilt once itself](bugs/old-catalog-outlives-second-rebuild.md)
- [An old disk was proven by witnesses that a later run never reached](bugs/old-disk-names-other-witnesses.md)
- [After an upgrade, a first-release job named a table that it never restored](bugs/old-jobs-misreported.md)
- [An older log folder from the same run was not set aside](bugs/older-log-of-the-same-run.md)
- [A wait built on an earlier kv.proto polled, and passed a cancelled restore](bugs/older-programs-wait-passes-cancel.md)
- [One client could hold a node's whole budget](bugs/one-client-holds-the-budget.md)
- [With few shards a node, one full disk paused a restore](bugs/one-full-disk-pauses-restore.md)
- [A file that only one node lacked failed its table](bugs/one-nodes-view-fails-table.md)
- [A disk with no inodes left lost its reads](bugs/out-of-inodes.md)
- [One outage of a disk made the next take longer to notice](bugs/outage-hid-next-freeze.md)
- [A table with a pair that no client could read was reported as restored](bugs/oversize-pair-restored.md)
- [One paused client with thousands of reads in flight could stop all requests to a node](bugs/paused-client-holds-every-call.md)
- [While any job was unfinished, an earlier release's empty tables got no trace](bugs/paused-job-leaves-tables-untraced.md)
- [A leader that had been paused called live nodes away](bugs/paused-leader-blames-nodes.md)
- [Two paused readers made gets of one byte unavailable](bugs/paused-readers-block-small-gets.md)
- [One node's view failed a sound table while its peers could not reach the store](bugs/peers-that-cannot-tell.md)
- [A plan placed shards on two nodes that had just been called safe to stop](bugs/plan-ignores-new-maintenance.md)
- [A URL that one command printed was refused by another](bugs/printed-url-is-refused.md)
- [A rebuilt catalog deleted a restored table that nobody had written to](bugs/published-mark-lost.md)
- [Each queued reply of just over 32 KiB took 1 MiB](bugs/queued-replies-take-a-mebibyte.md)
- [Raft logs filled a disk, and dropping every table did not free it](bugs/raft-logs-keep-disks-full.md)
- [A restore from `rclone serve s3` never ended](bugs/range-with-status-200.md)
- [`Ranges` answered for a table that was gone, and its ranges could mix two tables](bugs/ranges-of-another-table.md)
- [`Ranges` gave a dropped table's id while the catalog was silent](bugs/ranges-with-a-stale-id.md)
- [A node with one read-only volume kept its leaderships](bugs/read-only-volume-keeps-leading.md)
- [A short outage of reads left sound copies marked as damaged](bugs/read-outage-condemns-copies.md)
- [An outage of reads made every node set its disk aside](bugs/read-outage-empties-disks.md)
- [An outage of reads during a merge broke all three replicas](bugs/read-outage-in-a-merge.md)
- [A rebuilt catalog stopped when a coordinator with lost witnesses joined it](bugs/rebuild-beside-lost-witnesses.md)
- [A `recover --catalog` that was cut short made nodes delete tables](bugs/rebuild-cut-short.md)
- [After a rebuild, the copies on a node that started late counted as lost](bugs/rebuild-disowns-late-nodes-copies.md)
- [A rebuilt catalog opened half of a group that was never reported (partly open)](bugs/rebuild-opens-half-a-group.md)
- [A catalog rebuild stranded a table that had failed twice](bugs/rebuild-strands-retried-tables.md)
- [A rebuild replaced a working catalog whose leader was paused for a moment](bugs/rebuild-wins-beside-a-paused-leader.md)
- [A rebuilt catalog believed an old disk's members (partly open)](bugs/rebuilt-catalog-believes-an-old-disk.md)
- [A rebuilt catalog deleted the tables that it had never heard of](bugs/rebuilt-catalog-deletes-unknown-tables.md)
- [After a rebuild of the catalog, a backup held a dropped table as empty](bugs/rebuilt-catalog-misses-fences.md)
- [A rebuilt catalog that had missed a split or merge lost data](bugs/rebuilt-catalog-misses-reshaping.md)
- [A peer's second reading ignored a file's size, and was not waited for](bugs/recheck-of-a-file.md)
- [Looking one key up again threw away the route to its neighbours](bugs/refresh-forgets-split-route.md)
- [A refused removal of a coordinator happened afterwards](bugs/refused-removal-acts-later.md)
- [A remnant lacked the writes that followed a merge which its node had only logged](bugs/remnant-lacks-writes-after-a-merge.md)
- [A share that was mounted again stayed dead to Longshore](bugs/remounted-share-stays-dead.md)
- [One `node remove` removed a node and then its replacement](bugs/removal-takes-the-successor.md)
- [A removed node's process witnessed in its successor's place](bugs/removed-node-witnesses.md)
- [Removed nodes went on serving, came back, or disturbed their successors](bugs/removed-nodes-go-on.md)
- [A rename on full disks hid its table](bugs/rename-on-full-disks-hides-table.md)
- [Renewing a certificate reverted `cluster.json`, and could change the role](bugs/renewal-reverts-a-folder.md)
- [Repair deleted a voter while another member had been called safe to stop](bugs/repair-beside-maintenance.md)
- [Beside a full disk, repair deleted a voter that the shard needed](bugs/repair-deleted-a-needed-voter.md)
- [Repair deleted a copy that it could not replace](bugs/repair-deleted-good-copies.md)
- [A repair doubled a shard up just as a merge made room](bugs/repair-ignores-merge-in-its-batch.md)
- [A rebuild that was repeated without nodes replaced one that was at work](bugs/repeated-unfollowed-rebuild-wins.md)
- [A table that had lost two disks was taken for dropped](bugs/replaced-disks-seem-dropped.md)
- [A scan of a table that was dropped and restored again said "being restored"](bugs/replaced-scan.md)
- [A node that had been called safe to stop was given new replicas](bugs/replicas-placed-on-maintained-nodes.md)
- [A node that restarts while the catalog is down takes no part (open)](bugs/restart-without-catalog.md)
- [Starting a crashed leader again stopped the reads that its followers were serving](bugs/restarted-leader-stops-follower-reads.md)
- [A restarted witness was found late, so a crash 2 s after it could make shards wait for a lost zone](bugs/restarted-witness-found-late.md)
- [After a rebuild of the catalog, a running restore hung, or reported half a table](bugs/restore-after-rebuild.md)
- [A restore waited behind routine measurements](bugs/restore-waits-for-routine-measurements.md)
- [Restores were admitted far past a small data volume](bugs/restores-overcommit-data-volume.md)
- [A node that caught up filled its own disk to the last byte](bugs/returning-node-fills-its-disk.md)
- [Rot in a large value stalled its readers for minutes](bugs/rot-in-a-large-value.md)
- [`node maintain` and `node drain` let a needed witness stop](bugs/safe-to-stop-ignored-witnesses.md)
- [`node maintain` called nodes safe to stop that were not](bugs/safe-to-stop-was-not.md)
- [A scan with a restoring table's own id said "no such table"](bugs/scan-by-id-denies-hidden-table.md)
- [The page's search missed a name in the other case](bugs/search-misses-other-case.md)
- [On four nodes, a second failure during a repair left a shard short of a copy](bugs/second-failure-stalls-repair.md)
- [A second rebuild deleted the tables of nodes that started late](bugs/second-rebuild-deletes-late-tables.md)
- [A second rebuild from the same saved coordinator reused ids and revisions](bugs/second-rebuild-reuses-ids.md)
- [A served table waited behind archived shards](bugs/served-table-waits-behind-archived-shards.md)
- [A replica that shares a damaged block cannot be copied back until its neighbours are replaced (open)](bugs/shared-damage-blocks-a-refill.md)
- [Clients with short deadlines never learned that a node had gone](bugs/short-deadlines-never-learn.md)
- [A put under 64 KiB was given up over a very slow uplink](bugs/short-put-on-slow-uplink.md)
- [What the fixes left short of the promises (open)](bugs/shortfalls.md)
- [One node's silent path to the store paused a backup, and `status` did not name it](bugs/silent-path-to-the-store.md)
- [A reboot within 10 s after a zone fell silent stopped shards until the zone returned](bugs/silent-witnesses-listed-again.md)
- [Requests were given up while their bytes were still moving](bugs/slow-links.md)
- [A restore beside a frozen disk can take over a minute to end (open)](bugs/slow-settling-beside-frozen-disk.md)
- [A node that missed a split deleted the right half's last copy](bugs/snapshot-deletes-right-halfs-last-copy.md)
- [A snapshot on a forgotten connection waited for ever](bugs/snapshot-on-a-dead-connection.md)
- [A shard that split at a restored file's last key could never be copied](bugs/split-at-a-files-last-key.md)
- [After a missed split, `recover --shard` left two halves waiting for each other](bugs/split-halves-wait-for-each-other.md)
- [A last copy that had missed a split counted as no copy while its shard was splitting again](bugs/splitting-shard-refuses-its-last-copy.md)
- [`status` advised emptying the data folder of a node that had been replaced](bugs/stale-advice-names-a-successor.md)
- [A member that had missed its removal kept `recover --shard` out](bugs/stale-member-blocks-recovery.md)
- [A restore kept blaming credentials that had been mended](bugs/stale-store-error.md)
- [A moment's silence hid why the store refused a restore](bugs/stall-hid-denial.md)
- [A stamp from before a repair disproved a sound disk](bugs/stamp-outlives-repair.md)
- [With a coordinator and three witnesses down, `status` did not name them](bugs/status-hides-absent-witnesses.md)
- [`status` said that nothing was wrong with a cluster that needed an operator](bugs/status-missed-outcomes.md)
- [`status` listed shards that waited for witnesses as serving](bugs/status-says-waiting-shards-serve.md)
- [No table could be looked up, and `status` did not say so](bugs/status-silent-on-too-few-followers.md)
- [A steady flow of creates never returned](bugs/steady-creates-never-return.md)
- [A shard did not split while its tables were steadily dropped](bugs/steady-drops-starve-splits.md)
- [A steady flow of table changes starved drops, renames, restores and backups](bugs/steady-table-changes-starve.md)
- [A stopping process kept a leadership that it won after it was asked to stop](bugs/stopping-host-keeps-a-lead.md)
- [Errors about a store or an input hid their cause](bugs/store-errors-hide-cause.md)
- [One silent address of a store's name stalled a restore](bugs/store-first-address.md)
- [Status forgot a broken path to the store if its node and the leader restarted together](bugs/store-path-forgotten-by-both.md)
- [A store that sent no Content-Length could not be read](bugs/store-without-length.md)
- [A leader whose data could not be written kept the lead, if its log could](bugs/stuck-data-keeps-the-lead.md)
- [A restore succeeded on a cluster that was neither compact nor balanced](bugs/success-past-the-bounds.md)
- [Followers can serve no reads if their disks stall without warning and the leader then fails (open)](bugs/sudden-stall-stops-follower-reads.md)
- [After `recover --shard`, a dropped or renamed table was served again](bugs/survivor-lacks-fences.md)
- [`recover --shard` refused a last copy that had missed a split or merge](bugs/survivor-missed-a-split.md)
- [`recover --shard` refused, or hung on, a last copy that had missed merges](bugs/survivor-missed-merges.md)
- [Another copy of the survivor's folder kept its seat among the coordinators (partly open)](bugs/survivors-copy-keeps-its-seat.md)
- [A rename or drop that waited for full disks hung in silence](bugs/table-change-hangs-on-full-disks.md)
- [Two kinds of table left no trace for a rebuilt catalog](bugs/tables-without-a-trace.md)
- [A thawed table stayed hidden among thousands of archived ones](bugs/thawed-table-waits.md)
- [A crash or a full disk in mid-restore left a node that never started again](bugs/torn-list-of-attached-files.md)
- [A command's try could outlive the record of its answer](bugs/try-outlives-its-answer.md)
- [A process and its clone both counted if a witness was rolled back while they ran](bugs/twins-beside-a-rolled-back-witness.md)
- [A shard that was stuck amid a change of members did not count as lost](bugs/two-members-that-are-no-majority.md)
- [A shard of ten times its size was not split if half of it compressed well](bugs/uneven-compression-blocks-split.md)
- [A rebuild that no node had followed replaced one that was at work](bugs/unfollowed-rebuild-beats-a-working-one.md)
- [The tables of a new restore were left out with no word](bugs/unlisted-tables.md)
- [Tests that failed now and then](bugs/unsteady-tests.md)
- [`up` refused to start because a removed node's port was taken](bugs/up-and-a-removed-nodes-port.md)
- [`up` on a copy of a cluster's folder said "ready"](bugs/up-on-a-copy.md)
- [`up` started nothing on a full disk](bugs/up-on-a-full-disk.md)
- [At an upgrade, an unmounted `packs/` passed for damage](bugs/upgrade-with-packs-unmounted.md)
- [A node that could read the store but not upload was not named, and could pause a backup (partly open)](bugs/upload-path-not-named.md)
- [`verify` was silent for minutes beside a restore that had not listed its tables](bugs/verify-silent-beside-an-unlisted-job.md)
- [`verify` waited 15 s for each shard that a drop had removed](bugs/verify-waits-for-dropped-shards.md)
- [With one node down, `verify` was silent for minutes](bugs/verify-waits-for-each-shard.md)
- [A folder whose sync took over a minute never took a backup](bugs/very-slow-store-counts-as-hung.md)
- [With the coordinators down, a client that had outlived a table's replacement could lose access to it](bugs/void-signature-kept.md)
- [`table wait` said that a restore had failed, after a rebuild that it outlived](bugs/wait-fails-after-a-rebuild.md)
- [When another program kept two disks full to the last byte, one delete stopped all reads](bugs/waiting-delete-stops-reads.md)
- [The Go client applied a put twice with some dialers](bugs/write-sent-twice.md)
