# Bug reports

One entry for each bug: who found it, how it showed, its cause, its fix and its test. Entries describe the code of their day.
[The rules](../README.md#rules-from-bugs) sum up what they taught, and the [known issues](../../README.md#known-issues) say which are open.

- [What became of the faults that were known at the second release](earlier-faults.md)
- [After a zone was cut off, a client's puts kept failing for 20 s](a-write-lost-to-each-silent-node.md)
- [A rebuilt catalog served an abandoned load in place of a table's real shard](abandoned-load-adopted.md)
- [A node aborted at start with a low limit on open files](abort-with-few-descriptors.md)
- [Pebble's absurd size for part of a file cost a disk its reserve](absurd-size-lost-the-reserve.md)
- [The log of operators' actions could be false, or off](action-log-untrue-or-off.md)
- [A power cut just after an emptied node had joined stopped a small cluster's catalog](admitted-empty-disk-stops-the-catalog.md)
- [`status` advised dropping a table that the last disk had whole](advice-drops-a-whole-table.md)
- [The advice for one lost shard deleted the writes in a table's other shards](advice-drops-sound-shards.md)
- [The advice for getting one dropped table back replaced all the others](advice-replaces-every-table.md)
- [After a catalog rebuild, the advised recovery brought a dropped table back](advised-recovery-revives-dropped-table.md)
- [One node's slow path to the store holds up a restore's end (open)](always-slow-path-holds-a-restore.md)
- [A catalog that went on from an old snapshot admitted the later history's nodes](another-history-is-admitted.md)
- [A restore attached to another point's job](another-point-attaches.md)
- [Many archived or denied files held up other tables](archived-files-hold-up-other-tables.md)
- [Three ways in which `--as-of` took a wrong point after a take-over](as-of-after-take-overs.md)
- [`--as-of` took an older point in half a copy](as-of-in-half-a-copy.md)
- [`--as-of` passed over a lost point](as-of-passes-over-a-lost-point.md)
- [A history that was lost and replaced returned through another copy](lost-history-returns-through-a-copy.md)
- [`--as-of` skipped a point that a copy had failed to bring](as-of-skips-a-middle-point.md)
- [A deleted misdated point blocked restores from a copy with no history](awaited-misdated-point.md)
- [Every trial upload to Azure was stored](azure-trial-upload-is-stored.md)
- [An Azure URL reached another account](azure-url-reaches-another-account.md)
- [Cutting gRPC's back-off short could crash a process](backoff-reset-race.md)
- [A repeated `backup --to` succeeded without the writes from before it](backup-attaches-in-silence.md)
- [A backup held a state that its tables were never in](backup-holds-a-state-that-never-was.md)
- [A backup straight into a mount point did not wait for its share](backup-into-a-mount-point.md)
- [A backup left out a table that had opened before its point](backup-omits-an-opened-table.md)
- [A backup over a slow link threw its work away, and might never end](backup-over-a-slow-link.md)
- [A backup waited for one slow node](backup-stays-on-slow-node.md)
- [Without the right to delete, a backup to Google was stuck on its own hold](backup-stuck-on-its-own-hold.md)
- [A backup went to the disk under an unmounted share](backup-to-an-unmounted-share.md)
- [A backup or an import succeeded without its files](backup-without-proof.md)
- [A bad sector in the log database that was met at start-up stopped every start](bad-sector-at-start-up.md)
- [One bad sector stopped every copy](bad-sector-stops-copies.md)
- [One bad sector, met when everything restarts, stops a small cluster until an operator acts (a stated limit)](bad-sector-stops-small-cluster.md)
- [A shard had two replicas in one zone after that zone's outage](balancing-doubles-up-beside-a-drain.md)
- [A data volume that was not mounted passed for a new disk](bare-mount-point-passes-for-a-new-disk.md)
- [Coordinators that lacked the catalog took changes, and listed no revocations](blank-catalog-answers.md)
- [The blank output of a failed command loaded as a success](blank-input-loads.md)
- [After a catalog rebuild, a last copy that had missed a split counted as no copy](both-recoveries-refuse-copy-before-split.md)
- [A job blamed the disks when the processors were the limit](bottleneck-blames-the-disk.md)
- [After a power cut, a damaged coordinator with the longest log kept the catalog down](broken-replica-blocks-election.md)
- [A campaign was repeated while it was still on its way](hello-repeats-a-campaign.md)
- [A snapshot of one half erased a broken replica's copy of the other](broken-replica-erased-with-a-half.md)
- [On a slow link, `load` wrote nothing, and with `--repeat-unknown` never ended](bulk-calls-on-a-slow-link.md)
- [A burst of puts filled a log volume for good](burst-fills-log-volume.md)
- [A burst of table changes ended with `outcome unknown` on a healthy cluster](burst-of-table-changes-ends-unknown.md)
- [Puts filled a follower's small volume, and outran compactions](burst-outruns-compactions.md)
- [A burst of large values took a node's memory far past its budget](bursts-of-large-values.md)
- [A busy volume hid a frozen one](busy-volume-hides-frozen-one.md)
- [With the coordinators down, cached routes did not always work](cached-routes-need-the-catalog.md)
- [A former leader could crash in `recover --shard`, and could still change the catalog](calls-that-outlive-a-leadership.md)
- [A backup that was cancelled after a change of key kept its objects and its hold](cancel-after-a-change-of-key.md)
- [A cancelled replacement left an old table closed while one of its shards was down](cancel-leaves-a-table-closed.md)
- [A cancel made a restore read at full speed](cancel-lifts-the-limit.md)
- [A backup that was cancelled while its share was away left its objects](cancel-without-the-mount.md)
- [`recover --catalog --dry-run` accepted any folder](catalog-dry-run-checks-nothing.md)
- [An empty catalog was founded with only coordinators as its keepers](catalog-founded-without-nodes.md)
- [After `recover --catalog`, backups stopped, and the command did not say so](catalog-recovery-stops-backups.md)
- [A full disk filled itself to the last byte when another node crashed](catching-up-fills-a-disk.md)
- [A sound node that caught up was called failing](catching-up-node-is-called-failing.md)
- [A change of witnesses that stayed unfinished was the wait after a reboot (a stated limit)](change-of-witnesses-stays-unfinished.md)
- [A recovery point's changes took far more room than the plan counted](changes-outgrow-the-plan.md)
- [`inspect --check` called a sound file damaged](check-blames-sound-files.md)
- [The background check could not see damage under the system's cache](check-reads-the-page-cache.md)
- [A late replica that was filled as a checkpoint began lost acknowledged writes](checkpoint-beside-a-fill.md)
- [With one ready copy, a node opened thousands of connections a second](choice-of-passes-undoes-itself.md)
- [A clean stop beside paused peers failed, and blamed the disk](clean-stop-blames-the-disk.md)
- [A clean stop cut off a write that arrived late](clean-stop-cuts-off-a-late-write.md)
- [Clean-up removed a link to a directory](clean-up-removes-link.md)
- [Clean-up deleted the files of a backup that had a root](clean-up-without-proof.md)
- [A client followed a reused address into another cluster](client-follows-an-address-into-another-cluster.md)
- [Clients refused a healthy node that had met a coordinator's clone](node-states-a-clones-coordinators.md)
- [Clients queue longer at a slow disk](clients-queue-longer-at-a-slow-disk.md)
- [Coordinators and their clones deposed each other for ever](cloned-coordinators-duel.md)
- [The original of a cloned witness could prove an old disk](cloned-witness.md)
- [A leader answered after its clones had gone on with two of three nodes](clones-and-two-lost-disks.md)
- [A cloned or woken process voted with an old disk](clones-vote.md)
- [A copy or prune that overlapped a take-over went on by the old history](commands-overtaken-by-a-take-over.md)
- [A backup or a drain waited behind hundreds of restores](commands-queue-behind-restores.md)
- [A rollback, `diff` and the reading of a manifest hid the rot that they passed over](comparison-hides-rot.md)
- [One leader's broken path to the store stopped rollbacks, standbys and `diff`](comparison-needs-every-leaders-path.md)
- [A conditional write hashed other writes' large values while its Raft group waited](conditions-hash-in-the-raft-round.md)
- [Conditions were tested outside the budget, and under the shard's lock](conditions-outside-the-budget.md)
- [A large cluster on starved machines never started](connection-storm.md)
- [An Azure connection string passed for a folder's name](connection-string-passes-for-a-folder.md)
- [Rewriting another program's files filled the disks](conversion-filled-disks.md)
- [After a forced recovery without nodes, the coordinators alone were a quorum](coordinators-alone-were-a-quorum.md)
- [A cluster on snapshots of its disks added stale points](copied-disks-add-stale-points.md)
- [A copy succeeded with half a backup on each side of an unmount](copy-across-an-unmount.md)
- [A copy that could not keep up with the writes waited in silence](copy-cannot-keep-up.md)
- [`backups copy` never ended beside a standing backup that pruned](copy-chases-a-pruning-source.md)
- [A copy did not pass a take-over on](copy-does-not-pass-a-take-over-on.md)
- [A copy ignored `--take-over` where the destination was ahead](copy-ignores-its-take-over.md)
- [A copy succeeded without any whole point](copy-misses-the-whole-point.md)
- [Copies in both directions spread a lost cluster's points](copy-mixes-two-clusters.md)
- [A copy to an Azure prefix with a backslash never ended](copy-never-sees-its-hold.md)
- [A copy succeeded onto rotten objects](copy-passes-a-rotten-destination.md)
- [A copy started again after each pause of its path](copy-starts-again-after-a-pause.md)
- [A copy with `--take-over` replaced nothing](copy-took-nothing-over.md)
- [One node whose path to the store corrupted data kept a restore from ending](corrupting-path-stalls-a-restore.md)
- [A crash in a snapshot's install cost a copy, and one lost disk then lost the shard](crash-in-an-install-costs-a-copy.md)
- [A crash during start-up emptied an intact disk](crash-in-start-up.md)
- [Credentials were not renewed after the clock had jumped past their expiry](credentials-after-a-clock-jump.md)
- [An export that was cut at a line's end imported as a whole](cut-export-imports.md)
- [Damage at a shard's edge broke replicas, or stopped repair for good](damage-at-an-edge.md)
- [A report of damage could pass the limit on messages](damage-report-too-large.md)
- [A deleted pack, and a bad sector in the log database, were never repaired](damage-that-checks-missed.md)
- [With the coordinators down, a damaged replica kept leading](damaged-leader-without-catalog.md)
- [A separate data volume could fill unnoticed](data-volume-fills.md)
- [`import` turned many rows of a database's TSV into one cell](database-tsv-loses-rows.md)
- [A replica that went on with the log alone kept only half of its old copy](dataless-replica-drops-a-frozen-neighbour.md)
- [Callers with short deadlines kept a dead connection for 20 s](dead-connection-kept.md)
- [`status` did not warn of a needed zone while a dead keeper awaited its replacement](dead-keeper-hides-a-needed-zone.md)
- [The hold of a dead leader's prune stays (open)](dead-leaders-prune-keeps-its-hold.md)
- [Losing a zone after a node had died left shards unavailable](dead-witness-kept.md)
- [A put that ran out of time did not always match `context.DeadlineExceeded`](deadline-not-matched.md)
- [Reading a manifest left up to 4 MiB in use for each core](decoder-keeps-page-buffers.md)
- [A job that waited for a thaw hid all later trouble with the store](deferred-job-hides-trouble.md)
- [A job stayed paused for minutes after a refused file was served again](deferred-table-probed-slowly.md)
- [Deleting a damaged entry undid a take-over](deleted-entry-undoes-history.md)
- [Shards stayed apart after their few large values were deleted](deleted-large-values-keep-shards.md)
- [A blank catalog, or staggered snapshots, had last copies deleted](deleted-without-proof.md)
- [One batch of deletes stopped a shard's writes for minutes](deletes-beside-large-values.md)
- [Deletes filled full disks for good](deletes-fill-full-disks.md)
- [On full disks, deleting large values freed no space](deletes-free-no-space.md)
- [Deletes hung once the log of a member without data reached its limit](deletes-hang-at-a-dataless-logs-limit.md)
- [Deletes of large values took a node past its memory](deletes-read-outside-the-budget.md)
- [Without the right to list, a denied file failed its table](denial-without-the-right-to-list.md)
- [Coordinators that their clones had deposed listed the old tables](deposed-coordinators-list-tables.md)
- [A standing backup to an S3 directory bucket stopped after 63 points](directory-bucket-stops-a-standing-backup.md)
- [A key could change by itself after a rollback was discarded](discarded-switch-goes-on-writing.md)
- [After a discarded rollback, points and comparisons missed what it had written](discarded-switch-spoils-the-next-point.md)
- [A disk from before a merge counted as no copy](disk-from-before-a-merge.md)
- [`recover --shard` never ended for a disk from before a split and a merge](disk-from-before-a-split-and-a-merge.md)
- [`..` named another backup](dotdot-names-another-folder.md)
- [A restore just after a node was added could succeed with a shard doubled up](doubled-up-after-a-node-was-added.md)
- [A shard that was down failed or held up the keys of other shards](down-shard-fails-other-keys.md)
- [While some shards were down, a Go client stopped reading healthy tables](down-shards-starve-recovered-ones.md)
- [A slow download was moved between nodes for ever](download-counted-twice.md)
- [`node drain` misjudged nodes that had no session](drain-misjudges-absent-nodes.md)
- [A drop stopped a shard's reads when `log/` was on a full volume](drop-beside-full-log-volume.md)
- [A drop did not free space on a full disk that had missed a put](drop-misses-a-full-disk.md)
- [A drop waited for one leader with no free byte](drop-waits-for-one-leader.md)
- [A shard waited for a dropped table's file](dropped-table-blocks-its-shard.md)
- [For a moment after a rebuild, a dropped table was listed as ready](dropped-table-listed-after-a-rebuild.md)
- [Dropping tables during a backup filled every disk](drops-fill-disks.md)
- [An earlier `recover --catalog` won over a later one](earlier-rebuild-beats-a-later-one.md)
- [A forced promotion waited for ever if it came early](early-forced-promotion-waits.md)
- [A backup whose folder was emptied gave advice that could not work](emptied-backup-folder.md)
- [In mid-upgrade, two emptied nodes of three stop the catalog, and were called away](emptied-keepers-are-called-away.md)
- [A drained node stayed drained on an empty folder](emptied-node-stays-drained.md)
- [A mirror that lagged won over a copy with no point yet](empty-copy-lets-a-mirror-win.md)
- [An empty internal request crashed a node](empty-cut-request.md)
- [An empty node was filled from all over a large cluster](empty-node-becomes-everyones-partner.md)
- [A rebuilt catalog lost the empty tables that it had never heard of](empty-table-left-no-trace.md)
- [A shard's empty tables were listed in one message](empty-tables-in-one-message.md)
- [With a backup key, a planned move could wait for good after its own take-over](encrypted-move-waits-for-its-own-take-over.md)
- [Ended jobs kept their whole lists of tables](ended-jobs-keep-their-lists.md)
- [A restore that ended while its share was away kept its hold](ended-restore-keeps-its-hold.md)
- [A backup that added no point made half a copy pass for whole](entry-forgets-an-unfinished-copy.md)
- [A client could keep a change out of later recovery points](equal-hashes-hide-a-change.md)
- [A failed request blamed a follower](error-blames-a-follower.md)
- [A backslash in a glob's class selected other tables](escape-in-a-class.md)
- [Beside a node whose certificate had expired, a restore neither ended nor paused](expired-node-stalls-restore.md)
- [A process whose certificate had expired went on leading](expired-process-keeps-leading.md)
- [`export --from-disk` denied a copy that was being installed](export-denies-an-unfinished-install.md)
- [An export from disk printed a failed table as whole and empty](export-from-disk-calls-a-failed-table-whole.md)
- [An export from disk called a table whole that lacked acknowledged writes](export-from-disk-lacks-writes.md)
- [`export --from-disk` ignored a catalog that had been recovered by force](export-ignores-a-recovered-catalog.md)
- [`export --from-disk` could call a half-changed table whole](export-misses-a-switch-in-a-merge.md)
- [Export read far past its budget when values were control characters](export-of-control-characters.md)
- [An export of tables with long names read too far ahead](export-of-long-names.md)
- [Export read far past its budget when values of up to 1 MiB were control characters](export-of-smaller-control-values.md)
- [`export --from-disk` preferred an older replica to a kept copy](export-passes-over-a-kept-copy.md)
- [An export read too far ahead when large values followed tiny tables](export-reads-far-ahead-after-tiny-tables.md)
- [`export` read four times its promised 128 MiB ahead](export-reads-far-ahead.md)
- [`export` failed over a slow link if tiny tables came first](export-slow-link-after-tiny-tables.md)
- [`export --from-disk` gave the table that used to have a name](export-under-an-outdated-name.md)
- [An export passed without a table that it was asked for](export-unmatched-glob.md)
- [An export passed with other lines in place of lost ones](export-with-other-lines.md)
- [After a failback, a lagging copy counts as another history](failback-counts-as-another-history.md)
- [Rot that fails a comparison leaves the backup good (open)](failed-comparison-leaves-the-backup-good.md)
- [After a failed read in a drop, a replica could keep the dropped table's data](failed-drop-keeps-the-data.md)
- [A failed `restore --emergency` could not be resumed](failed-emergency-cannot-resume.md)
- [A failed or cut export loaded and imported as a success](failed-export-loads-as-success.md)
- [One failed handover kept a mended node failing](failed-handover-keeps-a-node-failing.md)
- [An outage of reads broke each leader in turn, and left only the laggard](failed-log-read-breaks-replicas.md)
- [A failed install deleted the old copy and the new one](failed-install-deletes-both-copies.md)
- [One failed read during a drop erased other tables' writes](failed-read-in-a-cut.md)
- [One failed read while a snapshot was installed broke the replica](failed-read-in-an-install.md)
- [One failed sync cost a node its disk at the next reboot](failed-sync-is-retried.md)
- [A node that failed briefly made shards double up in its zone](failing-node-doubles-up.md)
- [A failing node was left out of the balance bound, and of the summary](failing-node-escapes-the-bound.md)
- [A point's deletions were lost with the backup's compression](fallback-loses-deletions.md)
- [A replacement passed over a recovered shard, which then took writes into the deleted table](fence-waived-without-proof.md)
- [With 6, 7 or 11 shards, one full disk of five still paused a restore](few-shards-pause-restore.md)
- [The simplest documented file was merged and split for ever](files-without-size-properties.md)
- [A write to a new folder could say that the folder had gone](first-put-finds-its-folder-gone.md)
- [First tries kept a starved client from recovering](first-tries-starve-a-client.md)
- [An empty variable turned a dry run into a real replacement](flag-taken-as-a-value.md)
- [One wrong bit in a listing hid a recovery point](flipped-listing-hides-a-point.md)
- [A forced promotion said that changes were lost](forced-promotion-says-changes-were-lost.md)
- [A forced promotion waited for a patch that could not be finished](forced-promotion-waits-for-full-disks.md)
- [Processes acted on messages from another cluster](foreign-cluster-is-obeyed.md)
- [Another cluster's coordinator volumes were given a seat](foreign-volumes-join-the-coordinators.md)
- [A client replaced its forgotten connections one at a time](forgotten-connections-found-in-turn.md)
- [A backup found its forgotten connections to the store one at a time](forgotten-store-connections.md)
- [A coordinator crashed when a node joined just as its leadership ended](former-leader-starts-a-session.md)
- [A former owner claimed a copy by an old restore](former-owner-claims-a-copy.md)
- [A cluster that had once been replaced counted as a former owner for good](former-owner-for-good.md)
- [A replaced cluster owned a copy that lagged](former-owner-owns-a-lagging-copy.md)
- [A former owner added points where no term showed its successor](former-owner-without-terms.md)
- [`up` founded an empty cluster beside data that had been set aside](founded-beside-data-set-aside.md)
- [A new cluster waited for its third coordinator, and did not say so](founding-hides-the-absent-coordinator.md)
- [Sound nodes logged a read of a deleted pack as corruption](freed-pack-logged-as-corruption.md)
- [`freeze` stopped writes although no last backup could be made](freeze-beside-a-failing-backup.md)
- [A frozen shard stayed frozen through a catalog outage if a leader's node lacked the other shard](freeze-outlasts-a-missing-neighbour.md)
- [A shard that was frozen for a merge served nothing while the catalog was down](freeze-outlasts-the-catalog.md)
- [`freeze` stayed refused after its cause was mended](freeze-stays-refused.md)
- [A drop on a frozen volume stalled a cut for 30 s](frozen-drop-stalls-a-cut.md)
- [`job promote --frozen` was dropped in silence until an upgrade was finished](frozen-flag-before-an-upgrade.md)
- [A restore hung on a leading coordinator's frozen disk, and `status` said nothing](frozen-leader-disk.md)
- [One full disk and one crashed node stopped a shard's deletes and drops](full-disk-and-crash-stop-deletes.md)
- [One full disk and one crashed node could stop a shard's reads](full-disk-and-crash-stop-reads.md)
- [With one full disk, a merge that could not finish paused a shard again and again](full-disk-repeats-a-freeze.md)
- [A full follower refused a large put for good](full-follower-refuses-a-put.md)
- [A node crashed when three disks filled at the same moment](full-leader-finds-no-successor.md)
- [A standing backup went back to rotten files after a full point](full-point-is-not-followed.md)
- [A full replica could not always go on with the log alone](full-replica-cannot-always-go-on.md)
- [`TestADeleteGoesOnBesideAnyFullReplica/restarted` failed now and then](full-replica-test-raced.md)
- [A point from the future expired the others](future-point-expires-the-rest.md)
- [A deleted point from the future stayed the last good backup](future-point-stays-last-backup.md)
- [Recoveries cost copies that were later or sounder than the chosen one](gaps-in-recovering-kept-copies.md)
- [Four gaps in the fixes that remember take-overs](gaps-in-remembered-take-overs.md)
- [Borrowed records, and a rename that spanned the upgrade, lacked the guard against old disks](gaps-in-the-guard-against-old-disks.md)
- [Gaps in the first fixes of revocations and keys](gaps-in-the-revocation-fixes.md)
- [Going back to the fourth release stopped repair](going-back-stops-repair.md)
- [`recover --gone` said that nothing was at risk, and gave up the only copy](gone-says-nothing-is-at-risk.md)
- [A point's growth went uncounted beside another restore, or if its changes had rotted](growth-goes-unmeasured.md)
- [An unfinished copy gave an old point](half-a-copy-gives-an-old-point.md)
- [Half a copy of an earlier release's repository gave its oldest point](half-a-copy-without-a-history.md)
- [Half-finished copies of fourth-release repositories lost track of missing points](half-copies-without-a-history.md)
- [A command whose terminal closed left its hold behind](hangup-leaves-a-hold.md)
- [`backups history` missed a change that had been undone](history-misses-an-undone-change.md)
- [A store that denies reads of absent objects got a restore refused](history-probe-refuses-a-restore.md)
- [A data file with a huge block gets a node killed for memory](huge-block.md)
- [A stuck restore of over 1.5 million tables held every name (partly a stated limit)](huge-stuck-job-holds-all-names.md)
- [A hung backup folder stopped coordinators, restores and shutdowns](hung-backup-folder.md)
- [A backup whose uploads hung was called healthy whenever its piece moved](hung-backup-looks-healthy.md)
- [A node that had been cut off took 10 s longer to notice a lost zone](hung-call-hides-a-lost-zone.md)
- [A hung write to a folder kept its cut's views open](hung-upload-keeps-views.md)
- [An id that the fourth release had forgotten replaces tables again](id-forgotten-before-the-upgrade.md)
- [A backup waited for good for a dead node, beside others that had its piece](idle-node-takes-no-piece.md)
- [The first point after a forced promotion had the old point's values](first-point-trusts-a-forced-promotion.md)
- [`import` waited for itself behind a gateway that queues requests](import-deadlocks-behind-a-queue.md)
- [`import` took a cell's CR for a line end](import-drops-a-carriage-return.md)
- [`import` dropped a CR at the start of a row](import-drops-a-leading-cr.md)
- [`import` left out a folder named `manifest`](import-drops-a-manifest-folder.md)
- [`import` dropped line 10,001 of a valid CSV file](import-drops-line-10001.md)
- [`import` took one partition of a Delta table, with its deleted rows](import-of-a-partition.md)
- [`import` still misread databases' files](import-still-misreads-databases.md)
- [`import` stored a bit that was flipped on its way](import-stores-a-flipped-bit.md)
- [An import deleted an earlier backup](import-sweeps-earlier-backup.md)
- [`import` took a cut copy for a finished job](import-takes-a-cut-copy.md)
- [`import` took Redshift's manifest as proof, and never read it](import-trusts-an-unread-manifest.md)
- [An import succeeded onto the local disk if its share went away while it read](import-under-an-unmounted-share.md)
- [An import needed the right to list, and found out after its upload](import-without-listing.md)
- [A copy from a second history of the fourth release could go unsaved](inherited-copy-goes-unsaved.md)
- [An interrupted prune deletes a point that a take-over keeps](interrupted-prune-loses-a-point.md)
- [After an interrupted prune, copies brought no new point](interrupted-prune-stops-copies.md)
- [An interrupted forced recovery deposed every later leader](interrupted-recovery-deposes-leaders.md)
- [A job called a table restored before its replicas had stored that, and a rebuild deleted it](job-counts-a-table-not-yet-stored.md)
- [A job that waited for a zone had shards doubled up meanwhile](job-doubles-up-beside-an-outage.md)
- [The join made one table of halves of two exports](join-mixes-two-inputs.md)
- [Confirming rot ignored the rate limit, and gave up on slow files](judging-rot-is-unpaced.md)
- [`--keep-within 6m` kept six minutes](keep-within-takes-months-for-minutes.md)
- [`node remove` and `node maintain` let go of nodes that the catalog needed](keeper-is-let-go.md)
- [`status` named the absent keepers, but not the absent witnesses](keepers-hide-witnesses.md)
- [The catalog judged its keepers by their former zones](keepers-keep-old-zones.md)
- [A slow multi-get of one key group could stall its shard for 15 s](key-group-read-stalls-its-shard.md)
- [`lab bench` failed a restore that had kept its promise of balance](lab-fails-a-node-that-the-job-named.md)
- [A copy that lagged left a point of the history set aside](lagging-copy-leaves-a-point-aside.md)
- [A member that needed a snapshot counted as running](lagging-member-counted-as-running.md)
- [A lagging mirror won when the main repository's marker was rotten, lost or unmounted](lagging-mirror-beside-a-bad-marker.md)
- [One large batch got a node's other deletes refused](large-batch-refuses-other-deletes.md)
- [One large data file got comparing nodes killed for memory (in part)](large-file-kills-comparing-nodes.md)
- [Large puts filled a small volume for good](large-puts-overflow-a-volume.md)
- [Values of 16 MiB got nodes of 512 MiB killed (in part)](large-values-on-small-nodes.md)
- [A burst of large writes took more memory the busier the machine was](large-writes-outrun-flushes.md)
- [A restore with the largest shard size never ended](largest-shard-size.md)
- [A shard's size could miss its last write for good](last-write-not-measured.md)
- [A deleted misdated point stayed in a copy that came after its date](late-copy-keeps-a-misdated-point.md)
- [A prune's slow deletion removed a file that a copy had put back](late-delete-damages-a-copied-point.md)
- [Beside a full disk, a late replica waited for a snapshot from itself](late-leader-beside-a-full-disk.md)
- [A later disk of a recovery's survivor was overwritten unsaved](later-disk-of-a-survivor.md)
- [A late replica's log was deleted without proof](late-log-deleted-without-proof.md)
- [Late replicas' logs grew without bound](late-logs-without-bound.md)
- [A restore succeeded while a node led nothing, and did not name it](late-node-leads-nothing-unnamed.md)
- [A rebuilt catalog deleted tables on nodes that started late](late-nodes-tables-lost.md)
- [After a disk was briefly full, late replicas were never filled](late-replica-never-asked-again.md)
- [Sound nodes gave late replicas up to snapshots while the backup was readable](late-replicas-given-up-needlessly.md)
- [Late replicas waited for a store that had all but stopped](late-replicas-wait-for-a-crawling-store.md)
- [A start before a separate data volume was mounted set a sound disk aside](late-volume.md)
- [`--as-of` gave a replaced cluster's point, after a second restore or one from a copy](later-restore-hides-an-overlap.md)
- [A leader called a keeper without pause if its copy took nothing](leader-floods-a-keeper.md)
- [One broken path, from the leading coordinator to the store, stops every job (open)](leaders-path-to-the-store.md)
- [Just after a restore succeeded, a node led more shards than the bound allows](leaders-uneven-just-after-success.md)
- [Two waits of the second pass never ended](leaving-replica-gets-no-share.md)
- [Replicas that a recovery had given up were exported as a whole table](left-behind-replicas-pass-as-a-majority.md)
- [A leftover folder revoked names in a cluster that was founded later](leftover-folder-revokes-names.md)
- [A leftover coordinator's folder blocked a new cluster, even after it was emptied](leftover-roster-blocks-founding.md)
- [A link's limit follows a fall in capacity late](link-follows-a-fall-late.md)
- [A link's governor could stay at a low capacity](link-stays-at-a-low-capacity.md)
- [A truncated listing was taken for a whole one](listing-without-token.md)
- [After a pause, a live coordinator could be declared gone](live-coordinator-declared-gone.md)
- [`load` said that nothing was changed of writes that were applied](load-hides-unknown-outcomes.md)
- [Beside a replica with only the log, one lost disk lost a shard](log-cut-beside-a-dataless-member.md)
- [An idle group kept up to 256 MB of log for a member that had stopped](log-kept-for-a-stopped-member.md)
- [Long waits, and one crafted listing, held up other tenants' large listings](long-waits-hold-the-budget.md)
- [A look at a rehearsal's point kept a take-over from disputing it](look-at-a-rehearsal-ends-the-dispute.md)
- [A point of a replaced history took the place of the last sound one](losing-point-stays-in-the-history.md)
- [A cluster that had lost five disks passed for a new one](lost-cluster-passes-for-new.md)
- [After a cancel, nothing said which tables of a group were in a lost shard](lost-group-names-no-table.md)
- [A lost history passed for none](lost-history.md)
- [A restore did not notice a lost list of revocations](lost-list-of-revocations.md)
- [A lost marker came back with another key](lost-marker-gets-another-key.md)
- [A job counted a table whose shard was lost between its publishing and its report](lost-shard-counts-as-restored.md)
- [One unavailable shard kept all the tables of a rollback's wave closed](lost-shard-keeps-a-wave-closed.md)
- [A restore counted damaged and discarded shards as done](lost-shards-counted-as-done.md)
- [`node maintain` counted on a member whose disk had just frozen](maintain-counted-on-a-frozen-disk.md)
- [`node maintain` counted on a disk that had frozen seconds before](maintain-trusts-an-old-disk-report.md)
- [A restore that maintenance kept uneven blamed the disks](maintenance-blamed-on-disks.md)
- [`node maintain` waited for a repair that the maintenance blocked](maintenance-blocks-its-repair.md)
- [Hundreds of unfinished restores overloaded the leading coordinator](many-restores-overload-the-leader.md)
- [A burst of values of 64 KiB filled a leader's disk for good](many-small-puts-fill-a-disk.md)
- [Flipped bits made a backup refuse its own repository](marker-misread-twice.md)
- [A merge with a new table's shard undid `--shard-size`](merge-raises-the-split-size.md)
- [A shard stayed unconfirmed beside a table that it had merged across](merged-shard-after-a-missed-rebuild.md)
- [A merge that was slow to settle was reported as an outage](merged-shard-called-unavailable.md)
- [A restore with a mirror hid the rot that it passed over](mirror-hides-rot.md)
- [Another copy undid `backups copy --take-over`](mirror-undoes-a-take-over.md)
- [Two copies that each lacked another object stopped a standby, `diff` and the rollback of a range](mirrors-do-not-add-up.md)
- [A deleted future point hid roots that had no entry](misdated-point-hides-a-stray-root.md)
- [A deleted misdated point came back once its date had passed](misdated-point-returns-after-its-date.md)
- [Reports that misled](misleading-reports.md)
- [A catalog that was founded by mistake denied tables beside the nodes that had them](mistaken-catalog-denies-tables.md)
- [A mistyped URL was taken for a folder, or for another prefix](mistyped-url.md)
- [An old `data/` folder, or another node's, was believed](mixed-folders.md)
- [A volume that was mounted as its process started was erased](mount-at-start-up-erases-the-volume.md)
- [A volume that was mounted under a running process was condemned](mount-under-a-running-process.md)
- [A node whose data was on a separate volume could not set its disk aside](mounted-folder-cannot-be-set-aside.md)
- [A move off two full disks kept their followers from serving reads](move-stops-follower-reads.md)
- [`TestReplicasMove` failed now and then](moved-replica-test-raced.md)
- [A restore moved to a read-only copy with no hold and no consent](moved-restore-has-no-hold.md)
- [A multi-get of one key group returned part of an atomic batch](multi-get-divides-a-group.md)
- [A multi-get made a node call its sound data damaged](multi-get-reads-ahead.md)
- [`[[:digit:]]` in a glob silently meant something else](named-class-in-a-glob.md)
- [`export --from-disk --names` gave a replaced table under the live one's name](names-file-labels-the-old-table.md)
- [After a rollback of the whole cluster, a running client read and overwrote another table](names-outlive-a-rollback.md)
- [An empty namesake hid a lost cluster's last node from `bootstrap`](namesake-hides-a-survivor.md)
- [A change of leader let a refused namesake displace a healthy node](namesake-wins-at-failover.md)
- [Refused namesakes made sound keepers count as lost](namesakes-excuse-the-keepers.md)
- [Tables of the same names let an empty cluster take a repository](namesakes-take-a-repository.md)
- [Removing a dead coordinator removed a sound node of the same name](namesakes.md)
- [`s3://b/a%20b` named another backup than it does for the AWS tools](needless-escapes.md)
- [Groups waited for one absent process where they need not](needless-waits-for-witnesses.md)
- [A new authority let a cluster with tables pass for a new one](new-authority-reopens-founding.md)
- [A new leader forgot that an absent node kept the only copy of a write](new-leader-forgets-kept-data.md)
- [After a change of leading coordinator, status no longer named a broken path to the store](new-leader-forgets-store-paths.md)
- [A new data folder without `packs/` passed for damage](new-root-without-packs.md)
- [A moment without file descriptors crashed a node, with no legible reason](no-file-descriptor-crashes-a-node.md)
- [Two disks with no free byte served no reads once their leader had crashed](no-reads-without-an-election.md)
- [The manual implied a way back to the first two releases](no-way-back-to-the-first-releases.md)
- [A chaos run in which no write passed amid the faults](no-write-after-a-power-cut.md)
- [Nodes that had missed the founding joined a second catalog](node-misses-the-founding.md)
- [An offered snapshot replaced the only other copy of a shard](offer-beside-a-dataless-member.md)
- [The catalog from before a rebuild answered until a node reached it (partly open)](old-catalog-answers-without-nodes.md)
- [The catalog from before a rebuild led again, and nodes deleted the tables made since](old-catalog-outlives-its-rebuild.md)
- [The catalog from before a rebuild led again, if it had been rebuilt once itself](old-catalog-outlives-second-rebuild.md)
- [Old coordinators led with one former keeper, and the nodes deleted their data](old-coordinators-and-a-former-keeper.md)
- [An old disk was proven by witnesses that a later run never reached](old-disk-names-other-witnesses.md)
- [The guard against old disks left out orders from before `upgrade finish`](old-disks-around-an-upgrade.md)
- [After an upgrade, a first-release job named a table that it never restored](old-jobs-misreported.md)
- [Under a leader of the fourth release, `cert revoke` claimed that every process refused the name](old-leader-confirms-no-revocation.md)
- [Two old repositories of one cluster passed for copies](old-repositories-pass-for-copies.md)
- [One old point's damaged root made `status` call later points damaged](old-root-condemns-later-points.md)
- [An older log folder from the same run was not set aside](older-log-of-the-same-run.md)
- [A wait built on an earlier kv.proto polled, and passed a cancelled restore](older-programs-wait-passes-cancel.md)
- [One bad answer from the store lost a backup's revocations](one-bad-answer-loses-revocations.md)
- [One client could hold a node's whole budget](one-client-holds-the-budget.md)
- [One returning coordinator disbanded the group that served](one-coordinator-disbands-its-group.md)
- [With few shards a node, one full disk paused a restore](one-full-disk-pauses-restore.md)
- [One full disk anywhere refused a rollback](one-full-disk-refuses-a-rollback.md)
- [A patch was committed without its holders, or waited for the wrong one](one-holder-keeps-a-rollback-closed.md)
- [After one listing with millions of patterns, no client could look a table up](one-listing-locks-out-clients.md)
- [A file that only one node lacked failed its table](one-nodes-view-fails-table.md)
- [One slow node kept a backup from taking its cut](one-slow-path-stops-all-points.md)
- [A node that led none of a cut's shards lost its pins](only-leaders-kept-their-pins.md)
- [An operator's patterns could occupy the leading coordinator for minutes](operators-patterns-take-minutes.md)
- [Other patterns let a lost cluster add points](other-patterns-pass-the-owner.md)
- [An ousted cluster returned through a plain copy, after taking another copy over](ousted-cluster-returns-after-a-take-over.md)
- [An ousted cluster still returns through another copy](ousted-cluster-returns-through-another-copy.md)
- [A disk with no inodes left lost its reads](out-of-inodes.md)
- [One outage of a disk made the next take longer to notice](outage-hid-next-freeze.md)
- [Outdated credentials got the wrong advice, or no name](outdated-credentials-misexplained.md)
- [A data file that was far too long was read to its end](overlong-file-read-whole.md)
- [A table with a pair that no client could read was reported as restored](oversize-pair-restored.md)
- [`up` waited for ever with revoked credentials](own-credentials-go-unmentioned.md)
- [A coordinator could panic as it stopped](own-keeper-outlasts-its-disk.md)
- [A cluster gave its repository up to itself at `upgrade finish`](owner-surrenders-to-itself.md)
- [A plain restore took a partial point that lacked a dropped table](partial-point-after-a-drop.md)
- [An empty cluster replaced partial points](partial-points-had-no-owner.md)
- [A pasted signature entered the catalog and the logs](pasted-signature-is-stored.md)
- [A patch never ended on slow links, with no fault at all](patch-never-ends-on-slow-links.md)
- [Servers refused the echo that tests a path for resets](path-test-echo-refused.md)
- [A path that cut each connection after 1 MB, or silenced it, was not relayed](path-that-resets-after-a-megabyte.md)
- [A path that ends each connection after 60 kB was not relayed](path-that-resets-is-not-relayed.md)
- [One paused client with thousands of reads in flight could stop all requests to a node](paused-client-holds-every-call.md)
- [While any job was unfinished, an earlier release's empty tables got no trace](paused-job-leaves-tables-untraced.md)
- [A leader that had been paused called live nodes away](paused-leader-blames-nodes.md)
- [A paused leader left a hold that nothing released](paused-leader-leaves-a-hold.md)
- [Two paused readers made gets of one byte unavailable](paused-readers-block-small-gets.md)
- [One node's view failed a sound table while its peers could not reach the store](peers-that-cannot-tell.md)
- [Backups were written in plain text by a cluster that had a key](plain-text-despite-a-key.md)
- [On very thin links, a restore's plan deposes the leader](plan-deposes-a-leader-on-a-thin-link.md)
- [A plan placed shards on two nodes that had just been called safe to stop](plan-ignores-new-maintenance.md)
- [A backup's printed time restored the backup before it](printed-time-gives-the-point-before.md)
- [A URL that one command printed was refused by another](printed-url-is-refused.md)
- [A promotion's guards lapsed after 1,000 jobs](promotion-is-forgotten.md)
- [`job promote --now` with an old standby's id exited with 0 in a frozen cluster](promotion-repeats-in-a-frozen-cluster.md)
- [A prune across a remount deleted every file](prune-across-a-remount.md)
- [A prune freed nothing on a full share](prune-cannot-free-a-full-share.md)
- [A prune replaced a sound point by a damaged one](prune-keeps-a-damaged-point.md)
- [A prune stopped standing and paused backups to a folder](prune-removes-a-jobs-proof.md)
- [`backups prune` never ended beside a standing backup that pruned](prune-starves-beside-a-standing-prune.md)
- [A prune deleted every sound point for one that had borrowed rotten files](prune-trusts-a-borrowed-file.md)
- [A listing that ended early cost kept points their files](prune-trusts-a-short-listing.md)
- [Under a retention policy, a prune deleted points but never their objects](prune-under-retention.md)
- [A pruned point was listed again, without its files](pruned-point-is-listed-again.md)
- [A copy from a pruned source clears another copy's gap](pruned-source-clears-a-gap.md)
- [A take-over disputed nothing once its restored point was pruned](pruned-source-disputes-nothing.md)
- [A rebuilt catalog deleted a restored table that nobody had written to](published-mark-lost.md)
- [Each queued reply of just over 32 KiB took 1 MiB](queued-replies-take-a-mebibyte.md)
- [`import` skipped an empty row whose folder gave part of its key](quoted-empty-row-with-part-of-a-key.md)
- [Raft logs filled a disk, and dropping every table did not free it](raft-logs-keep-disks-full.md)
- [A restore from `rclone serve s3` never ended](range-with-status-200.md)
- [A ranged read gave up although each attempt brought new bytes](ranged-read-ignores-progress.md)
- [`Ranges` answered for a table that was gone, and its ranges could mix two tables](ranges-of-another-table.md)
- [`Ranges` gave a dropped table's id while the catalog was silent](ranges-with-a-stale-id.md)
- [Starting a large cluster cost the cube of its size](ranking-witnesses-costs-the-cube.md)
- [The lab read back before a failover had ended](read-back-before-the-failover-ends.md)
- [A node with one read-only volume kept its leaderships](read-only-volume-keeps-leading.md)
- [A short outage of reads left sound copies marked as damaged](read-outage-condemns-copies.md)
- [An outage of reads made every node set its disk aside](read-outage-empties-disks.md)
- [An outage of reads during a merge broke all three replicas](read-outage-in-a-merge.md)
- [A node on an empty disk was ready before it had its copies](ready-on-an-empty-disk.md)
- [Failed tables' reasons quoted keys](reasons-quote-keys.md)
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
- [A rebuilt shard was called lost again for a moment](rebuilt-shard-lost-again.md)
- [A peer's second reading ignored a file's size, and was not waited for](recheck-of-a-file.md)
- [`recover --shard all` exited with 0 while shards stayed lost](recover-all-leaves-some.md)
- [Recovering the left half of a split forked the right half](recovered-half-forks-the-other.md)
- [A forced recovery dropped a change that a coordinator's sound disk had](recovery-drops-a-logged-change.md)
- [A recovery deleted writes that its own survivor had acknowledged](recovery-drops-its-survivors-log.md)
- [A recovery was forgotten in the fourth release's checkpoint, and a later copy was deleted](recovery-forgotten-in-an-old-checkpoint.md)
- [`recover --catalog` overlooked another cluster's nodes](recovery-overlooks-foreign-nodes.md)
- [`recover --shard` preferred a stale member to a later kept copy](recovery-passes-over-a-later-copy.md)
- [A plain recovery loaded another cluster's catalog](recovery-picks-another-catalog.md)
- [`recover --shard` took an older kept copy while the later one's node restarted](recovery-takes-an-older-kept-copy.md)
- [Looking one key up again threw away the route to its neighbours](refresh-forgets-split-route.md)
- [A refused removal of a coordinator happened afterwards](refused-removal-acts-later.md)
- [A refused `recover --gone` still gave a keeper up](refused-removal-gives-a-keeper-up.md)
- [A snapshot that was never installed erased a kept copy](refused-snapshot-erases-a-remnant.md)
- [A rehearsal or a clone became a repository's owner](rehearsal-becomes-the-owner.md)
- [A rehearsal's points still counted after the owner had taken its repository back](rehearsal-outlasts-a-take-over.md)
- [A relay passed connections on to whatever had a former member's address](relay-dials-a-former-member.md)
- [A remnant lacked the writes that followed a merge which its node had only logged](remnant-lacks-writes-after-a-merge.md)
- [A share that was mounted again stayed dead to Longshore](remounted-share-stays-dead.md)
- [`node remove` gave up the copy from which a lost shard was to be recovered](removal-gives-up-the-best-copy.md)
- [One `node remove` removed a node and then its replacement](removal-takes-the-successor.md)
- [A node that had been given up was told to erase a later copy](removed-node-told-to-erase-a-later-copy.md)
- [A removed node's process witnessed in its successor's place](removed-node-witnesses.md)
- [Removed nodes went on serving, came back, or disturbed their successors](removed-nodes-go-on.md)
- [A rename on full disks hid its table](rename-on-full-disks-hides-table.md)
- [Renewing revoked credentials gave no warning](renewal-of-revoked-credentials.md)
- [Renewing a certificate reverted `cluster.json`, and could change the role](renewal-reverts-a-folder.md)
- [Repair deleted a voter while another member had been called safe to stop](repair-beside-maintenance.md)
- [Beside a full disk, repair deleted a voter that the shard needed](repair-deleted-a-needed-voter.md)
- [Repair deleted a copy that it could not replace](repair-deleted-good-copies.md)
- [A repair doubled a shard up just as a merge made room](repair-ignores-merge-in-its-batch.md)
- [A repeated restore whose repository was gone accepted an unrelated `--mirror`](repeat-accepts-an-unrelated-mirror.md)
- [A repeated command took the success of a job that did less](repeat-attaches-to-a-lesser-job.md)
- [Repeating `restore --replace` erased every later write](repeated-replace-erases-writes.md)
- [Repeating a restore with another copy did not take on its revocations](repeated-restore-skips-revocations.md)
- [A repeated standing backup with `--full` stored nothing anew](repeated-standing-full.md)
- [A repeated standing backup succeeded without its take-over](repeated-standing-take-over.md)
- [A rebuild that was repeated without nodes replaced one that was at work](repeated-unfollowed-rebuild-wins.md)
- [A table that had lost two disks was taken for dropped](replaced-disks-seem-dropped.md)
- [Nodes of a replaced cluster went on serving after they were refused](replaced-nodes-go-on.md)
- [A scan of a table that was dropped and restored again said "being restored"](replaced-scan.md)
- [A replacement ran again if its job was forgotten before `upgrade finish`](replacement-forgotten-in-mid-upgrade.md)
- [A repeated `--replace` ran again once its table had been dropped and restored plainly](replacement-repeated-after-a-plain-restore.md)
- [A replacement that was repeated at another URL erased writes](replacement-repeated-at-a-copy.md)
- [A table that was being replaced showed nowhere once its old table was dropped](replacement-without-a-name.md)
- [A planned move trusted a replica under the same URL](replica-under-the-same-url.md)
- [A node that had been called safe to stop was given new replicas](replicas-placed-on-maintained-nodes.md)
- [`shard_short_of_copy` flickered, and a job's progress dipped after a failover](reports-arrive-in-any-order.md)
- [A joiner that had just loaded reported no bytes](loaded-joiner-reports-no-bytes.md)
- [Shards that served were listed as unavailable after a very large restart](reports-wait-behind-decisions.md)
- [Many clients' large puts took a leader past its memory](requests-arrive-before-the-budget.md)
- [Requests took more memory than was counted for them](requests-cost-more-than-was-counted.md)
- [A shard waited for ever for the late replica that could not read the store](rescuer-is-never-changed.md)
- [A backup that started again failed because of a newer restore](restarted-backup-fails-on-a-restore.md)
- [Starting a crashed leader again stopped the reads that its followers were serving](restarted-leader-stops-follower-reads.md)
- [A restarted witness was found late, so a crash 2 s after it could make shards wait for a lost zone](restarted-witness-found-late.md)
- [After a rebuild of the catalog, a running restore hung, or reported half a table](restore-after-rebuild.md)
- [Revoked credentials worked again after a restore onto new disks](restore-forgets-revocations.md)
- [A restore moved to its read-only mirror with no hold and no consent](restore-moves-to-its-mirror-unheld.md)
- [A plain restore took a point that had only some tables](restore-of-a-narrow-point.md)
- [A restore waited behind routine measurements](restore-waits-for-routine-measurements.md)
- [A prune deleted the point of a restore that had no hold](restore-without-a-hold.md)
- [Restores were admitted far past a small data volume](restores-overcommit-data-volume.md)
- [A resumed rollback counted its changes twice, and cancelled itself](resumed-rollback-counts-twice.md)
- [Retries kept an outage going after its cause had gone](retry-storm.md)
- [Shards never settled after two nodes had returned to their own disks](returned-disks-never-settle.md)
- [A node that caught up filled its own disk to the last byte](returning-node-fills-its-disk.md)
- [An earlier recovery disbanded the group that a later one had chosen](revived-group-is-disbanded-again.md)
- [A revocation in mid-upgrade missed the old release's nodes](revocation-misses-the-old-release.md)
- [`cert revoke` reported success while nodes still served the name](revoke-succeeds-too-early.md)
- [Revoked credentials without a name could give themselves another](revoked-certificate-renames-itself.md)
- [Revoking two coordinators stopped the catalog, and nothing said why](revoked-coordinators-look-absent.md)
- [A revoked operator forced a recovery of the catalog](revoked-operator-forces-a-recovery.md)
- [Rewritten small tables outgrew their plan, and rewrites of huge values a node's memory](rewrites-outgrow-the-plan.md)
- [A rollback of many tables filled the disks, and gave up half way](rollback-fills-the-disks.md)
- [A rollback kept every differing key in a node's memory](rollback-keeps-keys-in-memory.md)
- [A rollback compared everything again under a new leader](rollback-starts-again.md)
- [A rollback of many tables kept a standing backup from adding points](rollback-stops-all-points.md)
- [Rot in a large value stalled its readers for minutes](rot-in-a-large-value.md)
- [`verify` passed a replica that served a wrong value from its cache](verify-passes-a-bad-cached-block.md)
- [Rot on followers outlasted a rollback in place](rot-outlasts-a-rollback.md)
- [A rotten root gave a repository with no history to any cluster](rotten-root-hands-a-repository-over.md)
- [`import` set several rows aside as one](rows-ending-in-cr-set-aside-as-one.md)
- [`node maintain` and `node drain` let a needed witness stop](safe-to-stop-ignored-witnesses.md)
- [`node maintain` called nodes safe to stop that were not](safe-to-stop-was-not.md)
- [A scan with a restoring table's own id said "no such table"](scan-by-id-denies-hidden-table.md)
- [A scan crashed each leader of its shard in turn](scan-meets-a-short-index-key.md)
- [A scope could be wider than it looked](scope-wider-than-it-looks.md)
- [With credentials that name tables exactly, `table wait` passed over a cancelled restore](scoped-wait-passes-a-cancel.md)
- [The page's search missed a name in the other case](search-misses-other-case.md)
- [On four nodes, a second failure during a repair left a shard short of a copy](second-failure-stalls-repair.md)
- [A second pass without room never paused](second-pass-without-room.md)
- [A second rebuild deleted the tables of nodes that started late](second-rebuild-deletes-late-tables.md)
- [A second rebuild from the same saved coordinator reused ids and revisions](second-rebuild-reuses-ids.md)
- [A second stop just after a reboot made shards wait for an absent zone](second-stop-after-a-reboot.md)
- [A second `backups copy --take-over` forgot the first](second-take-over-forgets-the-first.md)
- [A node's return took the other two past their memory](sends-pass-a-small-nodes-memory.md)
- [A served table waited behind archived shards](served-table-waits-behind-archived-shards.md)
- [A coordinator kept its damaged folder for ever](set-aside-before-its-identity.md)
- [No command read data that was set aside](set-aside-data-unreadable.md)
- [A replica that shares a damaged block cannot be copied back until its neighbours are replaced (a stated limit)](shared-damage-blocks-a-refill.md)
- [Nodes that started under each other's names deleted all their data](shifted-names-erase-data.md)
- [Clients with short deadlines never learned that a node had gone](short-deadlines-never-learn.md)
- [A put under 64 KiB was given up over a very slow uplink](short-put-on-slow-uplink.md)
- [What the fixes left short of the promises (open)](shortfalls.md)
- [Puts stalled a node whose volume had shrunk](shrunk-volume-stalls.md)
- [One node's silent path to the store paused a backup, and `status` did not name it](silent-path-to-the-store.md)
- [A store that was silent to one node held up each point for 42 s](silent-store-stalls-later-points.md)
- [A reboot within 10 s after a zone fell silent stopped shards until the zone returned](silent-witnesses-listed-again.md)
- [After a restart, `status` called a returned node's old data the last copy](sleeping-shards-alarm-over-a-returned-node.md)
- [A restore hung on a shard whose appointed leader never began](sleeping-under-a-leader-that-never-began.md)
- [A few paused or slow clients held up a node's large requests](slow-clients-keep-their-room.md)
- [A lost cluster went on beside its replacement's slow first point](slow-first-point-stops-nobody.md)
- [A key did not serve for 15 s behind a leader with slow syncs](slow-leader-keeps-writing.md)
- [A slow leader's writes waited for its node's attaches, and a client waited on after it was replaced](slow-leader-waits-for-attaches.md)
- [Over slow links, a committed patch did not get to its end](slow-links-restart-a-file.md)
- [Over slow links, a patch was never staged](slow-links-stop-staging.md)
- [Requests were given up while their bytes were still moving](slow-links.md)
- [A listing that took over 24 s to arrive counted as a stall](slow-listing-counts-as-a-stall.md)
- [A slow backup that was cut under a fast clock displaced newer points](slow-misdated-point.md)
- [A prune deleted the only rightful point after a take-over](slow-prune-outlasts-a-take-over.md)
- [A slow receiver held up a small node's copies to all others](slow-receiver-holds-every-send-slot.md)
- [A restore beside a frozen disk could take over a minute to end](slow-settling-beside-frozen-disk.md)
- [A backup that started slowly set another job's point aside](slow-start-sets-a-point-aside.md)
- [One small disk refused a value that its shard had room for](small-disk-refuses-for-its-shard.md)
- [A steady flow of small restores kept every restore from ending](small-restores-starve-every-job.md)
- [A node that missed a split deleted the right half's last copy](snapshot-deletes-right-halfs-last-copy.md)
- [A snapshot erased, unsaved, a copy whose shard the fourth release had recovered and merged](snapshot-erases-a-merged-copy.md)
- [A snapshot on a forgotten connection waited for ever](snapshot-on-a-dead-connection.md)
- [Two late replicas that could not be filled kept the others from asking for snapshots](spared-store-blocks-late-replicas.md)
- [A shard that split at a restored file's last key could never be copied](split-at-a-files-last-key.md)
- [After a missed split, `recover --shard` left two halves waiting for each other](split-halves-wait-for-each-other.md)
- [Clients that kept shards splitting kept every restore from ending](splits-starve-every-job.md)
- [A last copy that had missed a split counted as no copy while its shard was splitting again](splitting-shard-refuses-its-last-copy.md)
- [`status` advised emptying the data folder of a node that had been replaced](stale-advice-names-a-successor.md)
- [A node that had missed a table's creation refused it while the catalog was down](stale-leader-refuses-a-new-table.md)
- [A member that had missed its removal kept `recover --shard` out](stale-member-blocks-recovery.md)
- [A restore kept blaming credentials that had been mended](stale-store-error.md)
- [A moment's silence hid why the store refused a restore](stall-hid-denial.md)
- [Two disks that took no writes, and one dead node, stopped reads](stalled-witnesses-stop-reads.md)
- [A stamp from before a repair disproved a sound disk](stamp-outlives-repair.md)
- [A standby filled its disks with half a point](standby-fills-its-disks.md)
- [A standby of three nodes, with one away, applied no point that had a new table](standby-of-three-needs-all-for-a-new-table.md)
- [A standby silenced the critical alert for a dead cluster](standby-silences-the-leader-alert.md)
- [A standby that could not delete its holds stopped all pruning](standby-stops-all-pruning.md)
- [A standby whose only table was renamed paused with the wrong advice](standby-without-a-selected-table.md)
- [A standby's hold stuck at its mirror](standbys-hold-sticks-at-its-mirror.md)
- [A restore on overloaded machines gave up a sound node](starved-node-is-called-cut-off.md)
- [`status` listed nothing while a dead replica still counted in its shard's majority](status-clears-before-a-repair-ends.md)
- [`status` hid a failed backup](status-hides-a-failed-backup.md)
- [With a coordinator and three witnesses down, `status` did not name them](status-hides-absent-witnesses.md)
- [`status` said that nothing was wrong after a standing backup or a standby was cancelled](status-hides-cancelled-protection.md)
- [`status` said that nothing was wrong with a cluster that needed an operator](status-missed-outcomes.md)
- [`status` missed a stalled backup](status-misses-a-stalled-backup.md)
- [`status` listed shards that waited for witnesses as serving](status-says-waiting-shards-serve.md)
- [No table could be looked up, and `status` did not say so](status-silent-on-too-few-followers.md)
- [A steady flow of creates never returned](steady-creates-never-return.md)
- [A shard did not split while its tables were steadily dropped](steady-drops-starve-splits.md)
- [A steady flow of table changes starved drops, renames, restores and backups](steady-table-changes-starve.md)
- [The leader kept stopped keepers, and dropped running ones](stopped-keepers-outrank-running-ones.md)
- [An old node that had been stopped kept a new cluster from starting](stopped-node-blocks-founding.md)
- [A stopping process kept a leadership that it won after it was asked to stop](stopping-host-keeps-a-lead.md)
- [Errors about a store or an input hid their cause](store-errors-hide-cause.md)
- [One silent address of a store's name stalled a restore](store-first-address.md)
- [Status forgot a broken path to the store if its node and the leader restarted together](store-path-forgotten-by-both.md)
- [A store that answers 403 for missing objects takes no backup or copy (open)](store-that-denies-absent-objects.md)
- [A store that sent no Content-Length could not be read](store-without-length.md)
- [A coordinator whose disk was stuck never heard of a revocation](stuck-coordinator-misses-revocations.md)
- [A leader whose data could not be written kept the lead, if its log could](stuck-data-keeps-the-lead.md)
- [A stuck disk kept a failback's promotion from ending](stuck-disk-hangs-a-failback.md)
- [Sixteen stuck late replicas held up all others](stuck-late-replicas.md)
- [A leader's stuck disk kept a rollback's table closed for 30 s](stuck-leader-holds-a-patch.md)
- [Two stuck writes held up a node's other large writes](stuck-writes-keep-their-room.md)
- [A restore succeeded on what was planned, and not on what was so](success-judged-by-the-plan.md)
- [A restore succeeded on sizes that were no longer true](success-on-stale-sizes.md)
- [A restore succeeded past the balance bound beside drains, or just before a split](success-past-the-bound-beside-drains-and-splits.md)
- [A restore succeeded on a cluster that was neither compact nor balanced](success-past-the-bounds.md)
- [Followers served no reads if their disks stalled without warning and the leader then failed](sudden-stall-stops-follower-reads.md)
- [`recover --shard` broke a last copy whose log held an unapplied split](survivor-breaks-at-a-logged-split.md)
- [After `recover --shard`, a dropped or renamed table was served again](survivor-lacks-fences.md)
- [`recover --shard` refused a last copy that had missed a split or merge](survivor-missed-a-split.md)
- [`recover --shard` refused, or hung on, a last copy that had missed merges](survivor-missed-merges.md)
- [An interrupted recovery later rebuilt another shard unasked](survivor-takes-a-half-unasked.md)
- [Another copy of the survivor's folder kept its seat among the coordinators (partly open)](survivors-copy-keeps-its-seat.md)
- [A rename or drop that waited for full disks hung in silence](table-change-hangs-on-full-disks.md)
- [Two kinds of table left no trace for a rebuilt catalog](tables-without-a-trace.md)
- [A take-over failed if the upgrade finished while it was copying](take-over-across-upgrade-finish.md)
- [A lost cluster's take-over took effect on its return](take-over-fires-late.md)
- [A take-over from half a copy names the wrong owner](take-over-from-half-a-copy-names-the-wrong-owner.md)
- [A take-over of a lost history could be undone](take-over-of-a-lost-history.md)
- [`TestADeadNodesFinishedReplicasAreLoadedFromTheBackup` failed now and then](test-of-repair-from-the-backup.md)
- [A thawed table stayed hidden among thousands of archived ones](thawed-table-waits.md)
- [A job's time left was wrong by thousands of times](time-left-far-off.md)
- [A timeout at the store counted as a refusal](timed-out-delete-counts-as-refused.md)
- [A crash or a full disk in mid-restore left a node that never started again](torn-list-of-attached-files.md)
- [A command's try could outlive the record of its answer](try-outlives-its-answer.md)
- [A process and its clone both counted if a witness was rolled back while they ran](twins-beside-a-rolled-back-witness.md)
- [A table opened with both copies in one zone](two-copies-in-one-zone.md)
- [Two `node maintain` commands waited for each other](two-maintenances-wait-for-each-other.md)
- [A shard that was stuck amid a change of members did not count as lost](two-members-that-are-no-majority.md)
- [`restore --verify-only` failed a sound table for two nodes behind a bad cache](two-nodes-behind-one-cache.md)
- [Two clusters' points alternated](two-owners-alternate.md)
- [A shard of ten times its size was not split if half of it compressed well](uneven-compression-blocks-split.md)
- [A rebuild that no node had followed replaced one that was at work](unfollowed-rebuild-beats-a-working-one.md)
- [A node served a revoked client on the word of a process that knew no more](uninformed-process-vouches-for-a-node.md)
- [The tables of a new restore were left out with no word](unlisted-tables.md)
- [A mirror of another repository was restored](unrelated-mirror.md)
- [Tests that failed now and then](unsteady-tests.md)
- [A take-over that had stored nothing took effect on its cluster's return](unstored-take-over-fires-late.md)
- [`status` did not name a broken path to the store until a job used it](unused-store-path.md)
- [`up` refused to start because a removed node's port was taken](up-and-a-removed-nodes-port.md)
- [`up` on a copy of a cluster's folder said "ready"](up-on-a-copy.md)
- [A second `--key` was ignored, and rows were lost](second-flag-is-dropped.md)
- [A second `bootstrap` denied the old tables](second-bootstrap.md)
- [Copies and backups went beneath an unmounted share](empty-folder-is-a-mount-point.md)
- [The operator's backup key was ignored](ignored-backup-key.md)
- [`up` started nothing on a full disk](up-on-a-full-disk.md)
- [An upgrade from the fifth release cancelled a restore whose plan was being written](upgrade-cancels-a-restore.md)
- [A replacement stayed invisible after an upgrade](upgrade-leaves-a-table-unnamed.md)
- [A rolling upgrade shut every process out, if the fifth release had revoked `shared-node`](upgrade-shuts-every-process-out.md)
- [At an upgrade, an unmounted `packs/` passed for damage](upgrade-with-packs-unmounted.md)
- [A node that could read the store but not upload was not named, and could pause a backup](upload-path-not-named.md)
- [Uploads signed a header that Google's S3 interface changes](uploads-sign-accept-encoding.md)
- [`verify` failed a shard with "not the leader"](verify-asks-one-replica.md)
- [`--verify-only` passed a backup that was already broken](verify-counts-earlier-reads.md)
- [A `--verify-only` job deadlocked if the leader changed during its plan](verify-only-deadlocks.md)
- [`verify` was silent for minutes beside a restore that had not listed its tables](verify-silent-beside-an-unlisted-job.md)
- [`verify` waited 15 s for each shard that a drop had removed](verify-waits-for-dropped-shards.md)
- [With one node down, `verify` was silent for minutes](verify-waits-for-each-shard.md)
- [A folder whose sync took over a minute never took a backup](very-slow-store-counts-as-hung.md)
- [A slow copy or backup delays freeing the space of dropped writes (open)](views-keep-dropped-writes.md)
- [With the coordinators down, a client that had outlived a table's replacement could lose access to it](void-signature-kept.md)
- [`table wait` said that a restore had failed, after a rebuild that it outlived](wait-fails-after-a-rebuild.md)
- [A restore that waited for a zone said that other nodes took the work](wait-for-a-zone-is-not-named.md)
- [When another program kept two disks full to the last byte, one delete stopped all reads](waiting-delete-stops-reads.md)
- [The manual's way back from a finished upgrade did not work with a repository](way-back-through-a-repository.md)
- [A standby discarded the tables that a point left out](standby-discards-tables-for-a-subset.md)
- [A promotion succeeded at an old or wrong point](promotion-opens-an-old-point.md)
- [A failback deleted the only copy of acknowledged writes](failback-trusts-a-lost-backup.md)
- [The web page hid what an outage affects](web-page-in-an-outage.md)
- [A shard whose disks were all older than its record went on serving](whole-group-misses-an-order.md)
- [A restore left its work on a node whose path to the store crawled or corrupted](work-stays-behind-a-bad-path.md)
- [The Go client applied a put twice with some dialers](write-sent-twice.md)
- [A jump of the leader's clock cost the oldest daily and monthly point](wrong-clock-displaces-old-points.md)
- [One start under a wrong name locked a folder's own node out](wrong-name-sticks.md)
- [A standby's disks were exported as whole in mid-point](standby-exported-in-mid-point.md)
- [A failback gave up writes, trusting a point of an earlier freeze](failback-trusts-an-earlier-freeze.md)
- [Discarding a drill's writes deleted the cluster's own tables](drill-deletes-the-clusters-own-tables.md)
- [A drill took the repository over](drill-used-an-old-promotion.md)
- [A promotion reported a recovered shard's old pairs as its point](promotion-after-a-recovery.md)
- [An object without the key chose an old point](altered-history-chooses-an-old-point.md)
- [`--as-of` gave a replaced cluster's point](as-of-infers-who-served.md)
- [`--as-of` passed the end of a copy](as-of-passes-the-end-of-a-copy.md)
- [A copy of a cluster's disks released the hold of the original's restore](clone-releases-a-restores-hold.md)
- [`backups copy` did not mend a damaged root](copy-leaves-a-damaged-root.md)
- [`backups copy` succeeded without the points that were set aside](copy-leaves-out-set-aside-points.md)
- [`CreateTable` said that a table existed, and `Put` then said that it did not](created-table-exists-and-does-not.md)
- [A drop of listed tables deleted one that had been rolled back since](drop-by-id-drops-a-replacement.md)
- [Drops of other tables made a rollback close its table again and again](drops-keep-a-rollback-closing.md)
- [An early take-over hid the tables that were not restored](early-take-over-hides-tables.md)
- [`load` and `import` took an export without its middle](export-without-its-middle.md)
- [A failback deleted tables of the cluster's own](failback-deletes-own-tables.md)
- [After a failback, the first writes were told that the cluster was frozen](failback-opens-frozen-tables.md)
- [A failback advised discarding writes that it could not check](failed-check-advises-a-discard.md)
- [A clock that ran fast had a standing backup delete points that its rules should keep](fast-clock-expires-points.md)
- [A folder's name hid the key's column](folder-hides-the-key-column.md)
- [A replaced cluster went on once its repository was put back from an old copy](former-owner-returns-with-plain-objects.md)
- [`freeze` failed after its wait, beside an application that created and dropped tables](freeze-forgets-its-token.md)
- [The last backup of a planned move succeeded, and could not be restored](frozen-backup-names-a-missing-file.md)
- [A frozen cluster finished creating a table](frozen-cluster-creates-a-table.md)
- [A planned move left a large new table behind](frozen-point-lacks-a-new-table.md)
- [A rollback to a partial point changed only part of a group](group-returns-to-a-partial-point.md)
- [Beside one older node, a multi-get still mixed both sides of a rollback](half-upgraded-multi-get-mixes.md)
- [In a half-done upgrade, a rollback reported a table that nobody had read](half-upgraded-rollback-reads-nothing.md)
- [`--bad-rows` set a hole aside as one row](hole-set-aside-as-one-row.md)
- [`import` cut a cell at a CR between commas](import-cuts-a-cell-at-a-cr.md)
- [`import` dropped the column of `day=monday`](import-drops-a-partition.md)
- [`import` dropped an empty row whose folder gave its key](import-drops-a-partitions-empty-row.md)
- [`import` dropped rows whose key was white space](import-drops-white-space.md)
- [`import` failed in an immutable container](import-in-an-immutable-container.md)
- [One apostrophe made all of ClickHouse's escapes text](import-misreads-clickhouse.md)
- [`import` misread MySQL's CSV](import-misreads-mysqls-csv.md)
- [`import` stored Spark's quotes and escapes as text](import-misreads-spark.md)
- [`import` missed a file that a commit lists](import-misses-a-committed-file.md)
- [`import` mixed two versions of a file](import-mixes-versions.md)
- [`import` failed on objects that Google's store decompresses](import-of-gzip-encoded-objects.md)
- [`import` read files that a Databricks job had overwritten](import-reads-uncommitted-files.md)
- [`import` passed over a failed export in a folder](import-skips-a-failed-export.md)
- [`import` left out objects with two slashes in their names](import-skips-odd-names.md)
- [`import` took a file that was cut at an escaped line break](import-takes-a-cut-at-an-escape.md)
- [`import` took a download that a gateway had cut](import-takes-a-short-download.md)
- [`import` took a range of a replaced object](import-takes-a-stale-range.md)
- [Two joined exports passed without the piece between them](joined-exports-lose-a-piece.md)
- [After a failback, a replica that lagged at the promotion spoiled every later point](lagging-replica-spoils-the-first-point.md)
- [A standby's late replicas called a sound backup damaged](late-replica-meets-later-totals.md)
- [After a history was lost, a prune deleted the last point before a recovery](lost-history-forgets-a-recovery.md)
- [`--bad-rows` set 49,998 rows aside as one](many-rows-set-aside-as-one.md)
- [A monitor saw the keys that bound a rollback](monitor-sees-a-rollbacks-keys.md)
- [A planned move hung beside a standing backup with a selection](move-beside-a-selective-backup.md)
- [One multi-get returned keys from before a rollback and from after it](multi-get-mixes-two-tables.md)
- [An object inside a broken record became a row](nested-object-becomes-a-row.md)
- [Large objects, and small ones that unpack, took gigabytes](objects-exhaust-memory.md)
- [One odd history entry crashed each leader, again after every restart](odd-history-crashes-the-leaders.md)
- [A node on an old disk forgot a freeze, and the frozen cluster acknowledged a write](old-disk-forgets-a-freeze.md)
- [An old `_SUCCESS` vouched for later files](old-marker-vouches-for-later-files.md)
- [A promoted cluster became its own repository's standby](owner-follows-its-own-repository.md)
- [One wrong bit in a Parquet file exhausted memory](parquet-exhausts-memory.md)
- [A standing backup's partial point looked whole](partial-point-looks-whole.md)
- [A plain gRPC client that sent no header could reach another cluster](plain-client-names-no-cluster.md)
- [`backup --repo` succeeded with a point that was in another store](point-in-another-store.md)
- [After a power cut, `status` hid the failover](power-cut-hides-a-failover.md)
- [A promotion succeeded, in silence, while a third copy lacked its point](promotion-hides-a-stale-copy.md)
- [One slow copy made a promotion name all three](promotion-names-sound-copies.md)
- [A promotion took a copy for the repository](promotion-takes-a-copy-for-the-repository.md)
- [Prunes deleted the last point before `recover --shard`](prune-deletes-the-point-before-a-recovery.md)
- [A prune deleted the last sound point after a new leader had resumed a backup](prune-trusts-a-resumed-point.md)
- [A rollback of a range closed its table again and again](range-is-closed-for-ever.md)
- [After `recover --shard`, a standby and a prune deleted the last copies of acknowledged writes](recovery-rolls-the-points-back.md)
- [A `--take-over` that was refused had taken the repository over](refused-take-over-takes-effect.md)
- [With a relative path, a backup went beneath an unmounted share](relative-path-misses-its-share.md)
- [A restore revoked one of the cluster's own nodes while that was stopped](restore-revokes-a-stopped-node.md)
- [A rollback in place succeeded with 18 empty shards of 20](rollback-ends-past-the-bounds.md)
- [`--ready-copies 3` had no effect on a rollback](rollback-ignores-ready-copies.md)
- [A rollback opened a table whose copies could not be repaired, and then advised discarding writes](rollback-opens-a-shard-that-cannot-be-repaired.md)
- [A rollback succeeded, and its table could not be read](rollback-succeeds-over-rot.md)
- [A rollback voided a promotion's take-over](rollback-voids-a-take-over.md)
- [After a rollback, the manual gave the wrong names for saved copies](saved-copies-have-other-ids.md)
- [A scan went on across a failback](scan-crosses-a-failback.md)
- [A second standby hid a promotion](second-standby-hides-a-promotion.md)
- [One slow answer had a lagging address's 404 count as final for 30 s](slow-address-is-left-out.md)
- [A manifest of 1 MB took the leading coordinator to 2.2 GB](small-manifest-makes-a-huge-plan.md)
- [`import` called sound Parquet files damaged](sound-parquet-called-damaged.md)
- [The `Source` line was no proof](source-line-is-no-proof.md)
- [`status` advised taking over from a cluster that served](status-advises-ousting-a-server.md)
- [`status` called a point good in which the cluster had just missed an object](status-calls-a-damaged-point-good.md)
- [`status` said that nothing was wrong while a shard that had lost a copy elected a leader](status-hides-a-copy-lost-in-an-election.md)
- [`status` hid a waiting promotion](status-hides-a-waiting-promotion.md)
- [A frozen cluster refused a create with the reason for a taken name](table-refusals-lose-their-reason.md)
- [A limited client could get the answer to another caller's change](token-brings-anothers-answer.md)
- [Two recoveries around one backup kept only one point](two-recoveries-keep-one-point.md)
- [Until `upgrade finish`, a promotion named no copy that lacked its point](unfinished-upgrade-silences-a-promotion.md)
- [A misspelt node name crashed each leader](unknown-node-crashes-the-leaders.md)
- [A take-over of another repository ruled out recent times](unrelated-take-over-rules-out-times.md)
- [`table wait` passed half of a tenant if it began after the cancel](wait-begun-after-a-cancel.md)
- [A wait for a standby's tables failed when the source changed](wait-on-a-standby-fails.md)
- [In an outage, a writer waited one timeout for every 16 tables](writer-waits-for-each-table.md)
- [`import` made a row of a blank line](import-makes-a-row-of-a-blank-line.md)
- [An object inside a broken record still became a row](nested-object-still-becomes-a-row.md)
- [`import` cut a cell at an LF among CRLF line ends](backslash-with-crlf-cuts-a-cell.md)
- [A request's error lost the catalog's advice, now and then](deadline-hides-the-catalogs-answer.md)
- [Sound nodes were named as making no progress](waiting-nodes-were-called-stalled.md)
- [A table waited for the move of a replica that it did not need](a-table-waited-for-a-move-of-its-late-replica.md)
- [A job said that its tables would open in 5 s, three minutes before they did](time-left-counted-only-bytes.md)
- [A summary listed 56 sound nodes as behind](summary-listed-56-nodes.md)
- [With full cores, a job blamed its links or its clients](full-cores-were-blamed-on-clients.md)
- [A node that slowed down kept its begun replicas for 30 s](a-slowed-node-kept-its-begun-replicas.md)
- [A slow node kept all its work while a zone was off](a-slow-node-kept-its-work-while-a-zone-was-off.md)
- [The repair of an open table waited for a slow store](repair-waited-for-a-slow-store.md)
- [Each new leader began a restore's wait for a zone again](new-leader-restarts-the-wait-for-a-zone.md)
- [`job first` did not end a table's wait for a zone](job-first-does-not-end-the-wait-for-a-zone.md)
- [With one thin path and a slow store, only the thin zone shared](only-the-thin-zone-shares.md)
