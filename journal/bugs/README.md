# Bug reports

One entry for each bug: who found it, how it showed, its cause, its fix and its test. Entries describe the code of their day.
[The rules](../README.md#rules-from-bugs) sum up what they taught, and the [known issues](../../docs/known-issues.md) say which are open.

- [What became of the faults that were known at the second release](earlier-faults.md)
- [A rebuilt catalog served an abandoned load in place of a table's real shard](abandoned-load-adopted.md)
- [A node aborted at start with a low limit on open files](abort-with-few-descriptors.md)
- [Pebble's absurd size for part of a file cost a disk its reserve](absurd-size-lost-the-reserve.md)
- [`status` advised dropping a table that the last disk had whole](advice-drops-a-whole-table.md)
- [After a catalog rebuild, the advised recovery brought a dropped table back](advised-recovery-revives-dropped-table.md)
- [Many archived or denied files held up other tables](archived-files-hold-up-other-tables.md)
- [Cutting gRPC's back-off short could crash a process](backoff-reset-race.md)
- [A backup straight into a mount point did not wait for its share](backup-into-a-mount-point.md)
- [A backup over a slow link threw its work away, and might never end](backup-over-a-slow-link.md)
- [A backup waited for one slow node](backup-stays-on-slow-node.md)
- [A backup or an import succeeded without its files](backup-without-proof.md)
- [A bad sector in the log database that was met at start-up stopped every start](bad-sector-at-start-up.md)
- [One bad sector, met when everything restarts, stops a small cluster until an operator acts (a stated limit)](bad-sector-stops-small-cluster.md)
- [After a catalog rebuild, a last copy that had missed a split counted as no copy](both-recoveries-refuse-copy-before-split.md)
- [After a power cut, a damaged coordinator with the longest log kept the catalog down](broken-replica-blocks-election.md)
- [A burst of puts filled a log volume for good](burst-fills-log-volume.md)
- [A burst of table changes ended with `outcome unknown` on a healthy cluster](burst-of-table-changes-ends-unknown.md)
- [Large puts can still fill a very small volume (open)](burst-outruns-compactions.md)
- [A burst of large values took a node's memory far past its budget](bursts-of-large-values.md)
- [One failed handover kept a mended node failing](failed-handover-keeps-a-node-failing.md)
- [A node that failed briefly made shards double up in its zone](failing-node-doubles-up.md)
- [Reports that misled](misleading-reports.md)
- [A busy volume hid a frozen one](busy-volume-hides-frozen-one.md)
- [With the coordinators down, cached routes did not always work](cached-routes-need-the-catalog.md)
- [A backup that was cancelled while its share was away left its objects](cancel-without-the-mount.md)
- [`recover --catalog --dry-run` accepted any folder](catalog-dry-run-checks-nothing.md)
- [A full disk filled itself to the last byte when another node crashed](catching-up-fills-a-disk.md)
- [A change of witnesses that stayed unfinished was the wait after a reboot (a stated limit)](change-of-witnesses-stays-unfinished.md)
- [`inspect --check` called a sound file damaged](check-blames-sound-files.md)
- [With one ready copy, a node opened thousands of connections a second](choice-of-passes-undoes-itself.md)
- [A clean stop beside paused peers failed, and blamed the disk](clean-stop-blames-the-disk.md)
- [A clean stop cut off a write that arrived late](clean-stop-cuts-off-a-late-write.md)
- [Clean-up removed a link to a directory](clean-up-removes-link.md)
- [Clean-up deleted the files of a backup that had a root](clean-up-without-proof.md)
- [The original of a cloned witness could prove an old disk](cloned-witness.md)
- [A cloned or woken process voted with an old disk](clones-vote.md)
- [A large cluster on starved machines never started](connection-storm.md)
- [Retries kept an outage going after its cause had gone](retry-storm.md)
- [Rewriting another program's files filled the disks](conversion-filled-disks.md)
- [A crash during start-up emptied an intact disk](crash-in-start-up.md)
- [An export that was cut at a line's end imported as a whole](cut-export-imports.md)
- [Damage at a shard's edge broke replicas, or stopped repair for good](damage-at-an-edge.md)
- [A deleted pack, and a bad sector in the log database, were never repaired](damage-that-checks-missed.md)
- [With the coordinators down, a damaged replica kept leading](damaged-leader-without-catalog.md)
- [A separate data volume could fill unnoticed](data-volume-fills.md)
- [Callers with short deadlines kept a dead connection for 20 s](dead-connection-kept.md)
- [Losing a zone after a node had died left shards unavailable](dead-witness-kept.md)
- [A shard had two replicas in one zone after that zone's outage](balancing-doubles-up-beside-a-drain.md)
- [A put that ran out of time did not always match `context.DeadlineExceeded`](deadline-not-matched.md)
- [Reading a manifest left up to 4 MiB in use for each core](decoder-keeps-page-buffers.md)
- [A job that waited for a thaw hid all later trouble with the store](deferred-job-hides-trouble.md)
- [A job stayed paused for minutes after a refused file was served again](deferred-table-probed-slowly.md)
- [Shards stayed apart after their few large values were deleted](deleted-large-values-keep-shards.md)
- [Deletes filled full disks for good](deletes-fill-full-disks.md)
- [On full disks, deleting large values freed no space](deletes-free-no-space.md)
- [Without the right to list, a denied file failed its table](denial-without-the-right-to-list.md)
- [A disk from before a merge counted as no copy](disk-from-before-a-merge.md)
- [`recover --shard` never ended for a disk from before a split and a merge](disk-from-before-a-split-and-a-merge.md)
- [`..` named another backup](dotdot-names-another-folder.md)
- [A restore just after a node was added could succeed with a shard doubled up](doubled-up-after-a-node-was-added.md)
- [`node drain` misjudged nodes that had no session](drain-misjudges-absent-nodes.md)
- [A drop stopped a shard's reads when `log/` was on a full volume](drop-beside-full-log-volume.md)
- [A drop did not free space on a full disk that had missed a put](drop-misses-a-full-disk.md)
- [A drop waited for one leader with no free byte](drop-waits-for-one-leader.md)
- [For a moment after a rebuild, a dropped table was listed as ready](dropped-table-listed-after-a-rebuild.md)
- [Dropping tables during a backup filled every disk](drops-fill-disks.md)
- [An earlier `recover --catalog` won over a later one](earlier-rebuild-beats-a-later-one.md)
- [A backup whose folder was emptied gave advice that could not work](emptied-backup-folder.md)
- [An empty internal request crashed a node](empty-cut-request.md)
- [A rebuilt catalog lost the empty tables that it had never heard of](empty-table-left-no-trace.md)
- [A failed request blamed a follower](error-blames-a-follower.md)
- [A backslash in a glob's class selected other tables](escape-in-a-class.md)
- [Beside a node whose certificate had expired, a restore neither ended nor paused](expired-node-stalls-restore.md)
- [A process whose certificate had expired went on leading](expired-process-keeps-leading.md)
- [Export read far past its budget when values were control characters](export-of-control-characters.md)
- [An export of tables with long names read too far ahead](export-of-long-names.md)
- [Export read far past its budget when values of up to 1 MiB were control characters](export-of-smaller-control-values.md)
- [An export read too far ahead when large values followed tiny tables](export-reads-far-ahead-after-tiny-tables.md)
- [`export` read four times its promised 128 MiB ahead](export-reads-far-ahead.md)
- [`export` failed over a slow link if tiny tables came first](export-slow-link-after-tiny-tables.md)
- [An export passed without a table that it was asked for](export-unmatched-glob.md)
- [After a failed read in a drop, a replica could keep the dropped table's data](failed-drop-keeps-the-data.md)
- [A failed `restore --emergency` could not be resumed](failed-emergency-cannot-resume.md)
- [An outage of reads broke each leader in turn, and left only the laggard](failed-log-read-breaks-replicas.md)
- [One failed read during a drop erased other tables' writes](failed-read-in-a-cut.md)
- [One failed read while a snapshot was installed broke the replica](failed-read-in-an-install.md)
- [With 6, 7 or 11 shards, one full disk of five still paused a restore](few-shards-pause-restore.md)
- [The simplest documented file was merged and split for ever](files-without-size-properties.md)
- [A write to a new folder could say that the folder had gone](first-put-finds-its-folder-gone.md)
- [A frozen shard stayed frozen through a catalog outage if a leader's node lacked the other shard](freeze-outlasts-a-missing-neighbour.md)
- [A shard that was frozen for a merge served nothing while the catalog was down](freeze-outlasts-the-catalog.md)
- [A restore hung on a leading coordinator's frozen disk, and `status` said nothing](frozen-leader-disk.md)
- [One full disk and one crashed node could stop a shard's reads](full-disk-and-crash-stop-reads.md)
- [With one full disk, a merge that could not finish paused a shard again and again](full-disk-repeats-a-freeze.md)
- [A full follower refused a large put for good](full-follower-refuses-a-put.md)
- [`recover --gone` said that nothing was at risk, and gave up the only copy](gone-says-nothing-is-at-risk.md)
- [A stuck restore of over 1.5 million tables held every name (partly a stated limit)](huge-stuck-job-holds-all-names.md)
- [A hung backup folder stopped coordinators, restores and shutdowns](hung-backup-folder.md)
- [An import deleted an earlier backup](import-sweeps-earlier-backup.md)
- [An import succeeded onto the local disk if its share went away while it read](import-under-an-unmounted-share.md)
- [An import needed the right to list, and found out after its upload](import-without-listing.md)
- [A job called a table restored before its replicas had stored that, and a rebuild deleted it](job-counts-a-table-not-yet-stored.md)
- [A member that needed a snapshot counted as running](lagging-member-counted-as-running.md)
- [Large puts filled a small volume for good](large-puts-overflow-a-volume.md)
- [A shard's size could miss its last write for good](last-write-not-measured.md)
- [A rebuilt catalog deleted tables on nodes that started late](late-nodes-tables-lost.md)
- [A start before a separate data volume was mounted set a sound disk aside](late-volume.md)
- [Just after a restore succeeded, a node led more shards than the bound allows](leaders-uneven-just-after-success.md)
- [A truncated listing was taken for a whole one](listing-without-token.md)
- [After a pause, a live coordinator could be declared gone](live-coordinator-declared-gone.md)
- [After a cancel, nothing said which tables of a group were in a lost shard](lost-group-names-no-table.md)
- [A job counted a table whose shard was lost between its publishing and its report](lost-shard-counts-as-restored.md)
- [A restore counted damaged and discarded shards as done](lost-shards-counted-as-done.md)
- [`node maintain` counted on a member whose disk had just frozen](maintain-counted-on-a-frozen-disk.md)
- [A restore that maintenance kept uneven blamed the disks](maintenance-blamed-on-disks.md)
- [`node maintain` waited for a repair that the maintenance blocked](maintenance-blocks-its-repair.md)
- [A burst of values of 64 KiB filled a leader's disk for good](many-small-puts-fill-a-disk.md)
- [A shard stayed unconfirmed beside a table that it had merged across](merged-shard-after-a-missed-rebuild.md)
- [A merge that was slow to settle was reported as an outage](merged-shard-called-unavailable.md)
- [A mistyped URL was taken for a folder, or for another prefix](mistyped-url.md)
- [An old `data/` folder, or another node's, was believed](mixed-folders.md)
- [A node whose data was on a separate volume could not set its disk aside](mounted-folder-cannot-be-set-aside.md)
- [A move off two full disks kept their followers from serving reads](move-stops-follower-reads.md)
- [`TestReplicasMove` failed now and then](moved-replica-test-raced.md)
- [`[[:digit:]]` in a glob silently meant something else](named-class-in-a-glob.md)
- [A change of leader let a refused namesake displace a healthy node](namesake-wins-at-failover.md)
- [Removing a dead coordinator removed a sound node of the same name](namesakes.md)
- [`s3://b/a%20b` named another backup than it does for the AWS tools](needless-escapes.md)
- [Groups waited for one absent process where they need not](needless-waits-for-witnesses.md)
- [After a change of leading coordinator, status no longer named a broken path to the store](new-leader-forgets-store-paths.md)
- [A moment without file descriptors crashed a node, with no legible reason](no-file-descriptor-crashes-a-node.md)
- [Two disks with no free byte served no reads once their leader had crashed](no-reads-without-an-election.md)
- [The catalog from before a rebuild answered until a node reached it (partly open)](old-catalog-answers-without-nodes.md)
- [The catalog from before a rebuild led again, and nodes deleted the tables made since](old-catalog-outlives-its-rebuild.md)
- [The catalog from before a rebuild led again, if it had been rebuilt once itself](old-catalog-outlives-second-rebuild.md)
- [An old disk was proven by witnesses that a later run never reached](old-disk-names-other-witnesses.md)
- [After an upgrade, a first-release job named a table that it never restored](old-jobs-misreported.md)
- [An older log folder from the same run was not set aside](older-log-of-the-same-run.md)
- [A wait built on an earlier kv.proto polled, and passed a cancelled restore](older-programs-wait-passes-cancel.md)
- [One client could hold a node's whole budget](one-client-holds-the-budget.md)
- [With few shards a node, one full disk paused a restore](one-full-disk-pauses-restore.md)
- [A file that only one node lacked failed its table](one-nodes-view-fails-table.md)
- [A disk with no inodes left lost its reads](out-of-inodes.md)
- [One outage of a disk made the next take longer to notice](outage-hid-next-freeze.md)
- [A table with a pair that no client could read was reported as restored](oversize-pair-restored.md)
- [One paused client with thousands of reads in flight could stop all requests to a node](paused-client-holds-every-call.md)
- [While any job was unfinished, an earlier release's empty tables got no trace](paused-job-leaves-tables-untraced.md)
- [A leader that had been paused called live nodes away](paused-leader-blames-nodes.md)
- [Two paused readers made gets of one byte unavailable](paused-readers-block-small-gets.md)
- [One node's view failed a sound table while its peers could not reach the store](peers-that-cannot-tell.md)
- [A plan placed shards on two nodes that had just been called safe to stop](plan-ignores-new-maintenance.md)
- [A URL that one command printed was refused by another](printed-url-is-refused.md)
- [A rebuilt catalog deleted a restored table that nobody had written to](published-mark-lost.md)
- [Each queued reply of just over 32 KiB took 1 MiB](queued-replies-take-a-mebibyte.md)
- [Raft logs filled a disk, and dropping every table did not free it](raft-logs-keep-disks-full.md)
- [A restore from `rclone serve s3` never ended](range-with-status-200.md)
- [`Ranges` answered for a table that was gone, and its ranges could mix two tables](ranges-of-another-table.md)
- [`Ranges` gave a dropped table's id while the catalog was silent](ranges-with-a-stale-id.md)
- [A node with one read-only volume kept its leaderships](read-only-volume-keeps-leading.md)
- [A short outage of reads left sound copies marked as damaged](read-outage-condemns-copies.md)
- [An outage of reads made every node set its disk aside](read-outage-empties-disks.md)
- [An outage of reads during a merge broke all three replicas](read-outage-in-a-merge.md)
- [A rebuilt catalog stopped when a coordinator with lost witnesses joined it](rebuild-beside-lost-witnesses.md)
- [A `recover --catalog` that was cut short made nodes delete tables](rebuild-cut-short.md)
- [After a rebuild, the copies on a node that started late counted as lost](rebuild-disowns-late-nodes-copies.md)
- [A rebuilt catalog opened half of a group that was never reported (partly open)](rebuild-opens-half-a-group.md)
- [A catalog rebuild stranded a table that had failed twice](rebuild-strands-retried-tables.md)
- [A rebuild replaced a working catalog whose leader was paused for a moment](rebuild-wins-beside-a-paused-leader.md)
- [A rebuilt catalog believed an old disk's members (partly open)](rebuilt-catalog-believes-an-old-disk.md)
- [A rebuilt catalog deleted the tables that it had never heard of](rebuilt-catalog-deletes-unknown-tables.md)
- [After a rebuild of the catalog, a backup held a dropped table as empty](rebuilt-catalog-misses-fences.md)
- [A rebuilt catalog that had missed a split or merge lost data](rebuilt-catalog-misses-reshaping.md)
- [A peer's second reading ignored a file's size, and was not waited for](recheck-of-a-file.md)
- [Looking one key up again threw away the route to its neighbours](refresh-forgets-split-route.md)
- [A refused removal of a coordinator happened afterwards](refused-removal-acts-later.md)
- [A remnant lacked the writes that followed a merge which its node had only logged](remnant-lacks-writes-after-a-merge.md)
- [A share that was mounted again stayed dead to Longshore](remounted-share-stays-dead.md)
- [One `node remove` removed a node and then its replacement](removal-takes-the-successor.md)
- [A removed node's process witnessed in its successor's place](removed-node-witnesses.md)
- [Removed nodes went on serving, came back, or disturbed their successors](removed-nodes-go-on.md)
- [A rename on full disks hid its table](rename-on-full-disks-hides-table.md)
- [Renewing a certificate reverted `cluster.json`, and could change the role](renewal-reverts-a-folder.md)
- [Repair deleted a voter while another member had been called safe to stop](repair-beside-maintenance.md)
- [Beside a full disk, repair deleted a voter that the shard needed](repair-deleted-a-needed-voter.md)
- [Repair deleted a copy that it could not replace](repair-deleted-good-copies.md)
- [A repair doubled a shard up just as a merge made room](repair-ignores-merge-in-its-batch.md)
- [A rebuild that was repeated without nodes replaced one that was at work](repeated-unfollowed-rebuild-wins.md)
- [A table that had lost two disks was taken for dropped](replaced-disks-seem-dropped.md)
- [A scan of a table that was dropped and restored again said "being restored"](replaced-scan.md)
- [A node that had been called safe to stop was given new replicas](replicas-placed-on-maintained-nodes.md)
- [Starting a crashed leader again stopped the reads that its followers were serving](restarted-leader-stops-follower-reads.md)
- [A restarted witness was found late, so a crash 2 s after it could make shards wait for a lost zone](restarted-witness-found-late.md)
- [After a rebuild of the catalog, a running restore hung, or reported half a table](restore-after-rebuild.md)
- [A restore waited behind routine measurements](restore-waits-for-routine-measurements.md)
- [Restores were admitted far past a small data volume](restores-overcommit-data-volume.md)
- [A node that caught up filled its own disk to the last byte](returning-node-fills-its-disk.md)
- [Rot in a large value stalled its readers for minutes](rot-in-a-large-value.md)
- [`node maintain` and `node drain` let a needed witness stop](safe-to-stop-ignored-witnesses.md)
- [`node maintain` called nodes safe to stop that were not](safe-to-stop-was-not.md)
- [A scan with a restoring table's own id said "no such table"](scan-by-id-denies-hidden-table.md)
- [A scan crashed each leader of its shard in turn](scan-meets-a-short-index-key.md)
- [The page's search missed a name in the other case](search-misses-other-case.md)
- [On four nodes, a second failure during a repair left a shard short of a copy](second-failure-stalls-repair.md)
- [A second rebuild deleted the tables of nodes that started late](second-rebuild-deletes-late-tables.md)
- [A second rebuild from the same saved coordinator reused ids and revisions](second-rebuild-reuses-ids.md)
- [A served table waited behind archived shards](served-table-waits-behind-archived-shards.md)
- [A replica that shares a damaged block cannot be copied back until its neighbours are replaced (a stated limit)](shared-damage-blocks-a-refill.md)
- [Clients with short deadlines never learned that a node had gone](short-deadlines-never-learn.md)
- [A put under 64 KiB was given up over a very slow uplink](short-put-on-slow-uplink.md)
- [What the fixes left short of the promises (open)](shortfalls.md)
- [One node's silent path to the store paused a backup, and `status` did not name it](silent-path-to-the-store.md)
- [A reboot within 10 s after a zone fell silent stopped shards until the zone returned](silent-witnesses-listed-again.md)
- [Requests were given up while their bytes were still moving](slow-links.md)
- [A restore beside a frozen disk could take over a minute to end](slow-settling-beside-frozen-disk.md)
- [A node that missed a split deleted the right half's last copy](snapshot-deletes-right-halfs-last-copy.md)
- [A snapshot on a forgotten connection waited for ever](snapshot-on-a-dead-connection.md)
- [A shard that split at a restored file's last key could never be copied](split-at-a-files-last-key.md)
- [After a missed split, `recover --shard` left two halves waiting for each other](split-halves-wait-for-each-other.md)
- [A last copy that had missed a split counted as no copy while its shard was splitting again](splitting-shard-refuses-its-last-copy.md)
- [`status` advised emptying the data folder of a node that had been replaced](stale-advice-names-a-successor.md)
- [A member that had missed its removal kept `recover --shard` out](stale-member-blocks-recovery.md)
- [A restore kept blaming credentials that had been mended](stale-store-error.md)
- [A moment's silence hid why the store refused a restore](stall-hid-denial.md)
- [A rebuilt shard was called lost again for a moment](rebuilt-shard-lost-again.md)
- [A restore hung on a shard whose appointed leader never began](sleeping-under-a-leader-that-never-began.md)
- [A node crashed when three disks filled at the same moment](full-leader-finds-no-successor.md)
- [A stamp from before a repair disproved a sound disk](stamp-outlives-repair.md)
- [With a coordinator and three witnesses down, `status` did not name them](status-hides-absent-witnesses.md)
- [`status` said that nothing was wrong with a cluster that needed an operator](status-missed-outcomes.md)
- [`status` listed shards that waited for witnesses as serving](status-says-waiting-shards-serve.md)
- [No table could be looked up, and `status` did not say so](status-silent-on-too-few-followers.md)
- [A steady flow of creates never returned](steady-creates-never-return.md)
- [A shard did not split while its tables were steadily dropped](steady-drops-starve-splits.md)
- [A steady flow of table changes starved drops, renames, restores and backups](steady-table-changes-starve.md)
- [A stopping process kept a leadership that it won after it was asked to stop](stopping-host-keeps-a-lead.md)
- [Errors about a store or an input hid their cause](store-errors-hide-cause.md)
- [One silent address of a store's name stalled a restore](store-first-address.md)
- [Status forgot a broken path to the store if its node and the leader restarted together](store-path-forgotten-by-both.md)
- [A store that sent no Content-Length could not be read](store-without-length.md)
- [A leader whose data could not be written kept the lead, if its log could](stuck-data-keeps-the-lead.md)
- [A restore succeeded on what was planned, and not on what was so](success-judged-by-the-plan.md)
- [A restore succeeded on a cluster that was neither compact nor balanced](success-past-the-bounds.md)
- [A key did not serve for 15 s behind a leader with slow syncs](slow-leader-keeps-writing.md)
- [A slow leader's writes waited for its node's attaches, and a client waited on after it was replaced](slow-leader-waits-for-attaches.md)
- [Followers served no reads if their disks stalled without warning and the leader then failed](sudden-stall-stops-follower-reads.md)
- [After `recover --shard`, a dropped or renamed table was served again](survivor-lacks-fences.md)
- [`recover --shard` refused a last copy that had missed a split or merge](survivor-missed-a-split.md)
- [`recover --shard` refused, or hung on, a last copy that had missed merges](survivor-missed-merges.md)
- [Another copy of the survivor's folder kept its seat among the coordinators (partly open)](survivors-copy-keeps-its-seat.md)
- [A rename or drop that waited for full disks hung in silence](table-change-hangs-on-full-disks.md)
- [Two kinds of table left no trace for a rebuilt catalog](tables-without-a-trace.md)
- [A thawed table stayed hidden among thousands of archived ones](thawed-table-waits.md)
- [A crash or a full disk in mid-restore left a node that never started again](torn-list-of-attached-files.md)
- [A command's try could outlive the record of its answer](try-outlives-its-answer.md)
- [A process and its clone both counted if a witness was rolled back while they ran](twins-beside-a-rolled-back-witness.md)
- [A shard that was stuck amid a change of members did not count as lost](two-members-that-are-no-majority.md)
- [A shard of ten times its size was not split if half of it compressed well](uneven-compression-blocks-split.md)
- [A rebuild that no node had followed replaced one that was at work](unfollowed-rebuild-beats-a-working-one.md)
- [The tables of a new restore were left out with no word](unlisted-tables.md)
- [Tests that failed now and then](unsteady-tests.md)
- [`up` refused to start because a removed node's port was taken](up-and-a-removed-nodes-port.md)
- [`up` on a copy of a cluster's folder said "ready"](up-on-a-copy.md)
- [`up` started nothing on a full disk](up-on-a-full-disk.md)
- [At an upgrade, an unmounted `packs/` passed for damage](upgrade-with-packs-unmounted.md)
- [A node that could read the store but not upload was not named, and could pause a backup (partly open)](upload-path-not-named.md)
- [`verify` was silent for minutes beside a restore that had not listed its tables](verify-silent-beside-an-unlisted-job.md)
- [`verify` waited 15 s for each shard that a drop had removed](verify-waits-for-dropped-shards.md)
- [With one node down, `verify` was silent for minutes](verify-waits-for-each-shard.md)
- [A folder whose sync took over a minute never took a backup](very-slow-store-counts-as-hung.md)
- [With the coordinators down, a client that had outlived a table's replacement could lose access to it](void-signature-kept.md)
- [`table wait` said that a restore had failed, after a rebuild that it outlived](wait-fails-after-a-rebuild.md)
- [When another program kept two disks full to the last byte, one delete stopped all reads](waiting-delete-stops-reads.md)
- [The Go client applied a put twice with some dialers](write-sent-twice.md)
- [A coordinator crashed when a node joined just as its leadership ended](former-leader-starts-a-session.md)
- [A chaos run in which no write passed amid the faults](no-write-after-a-power-cut.md)
- [After a zone was cut off, a client's puts kept failing for 20 s](a-write-lost-to-each-silent-node.md)
- [`shard_short_of_copy` flickered, and a job's progress dipped after a failover](reports-arrive-in-any-order.md)
