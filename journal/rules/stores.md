# Rules for object stores and backups

Each rule is followed by the bugs that taught it.

- **Success needs proof.** Find every file in the store before writing the root, and read the root back.
  - [A backup or an import succeeded without its files](../bugs/backup-without-proof.md)
- **A shortcut needs proof too.** Find a shared point through the command's own URL. URLs that differ may be two stores, and a flag that a root lacks shows nothing.
  - [`backup --repo` succeeded with a point that was in another store](../bugs/point-in-another-store.md)
  - [The last backup of a planned move could not be restored](../bugs/frozen-backup-names-a-missing-file.md)
  - [A planned move left a large new table behind](../bugs/frozen-point-lacks-a-new-table.md)
  - [A prune trusted a point that a new leader had resumed](../bugs/prune-trusts-a-resumed-point.md)
  - [After a history was lost, a prune deleted the last point before a recovery](../bugs/lost-history-forgets-a-recovery.md)
- **Known damage outlasts the job that found it.** Only what would have found it again can clear it.
  - [`status` called a damaged point good](../bugs/status-calls-a-damaged-point-good.md)
- **Deleting needs proof.** Only the store's own "no such key" shows absence. A gateway's page, a denial and a truncated listing do not.
  - [Clean-up deleted the files of a backup that had a root](../bugs/clean-up-without-proof.md)
  - [An import deleted an earlier backup](../bugs/import-sweeps-earlier-backup.md)
  - [A truncated listing was taken for a whole one](../bugs/listing-without-token.md)
- **Listings that agree prove nothing.** What moves between two folders can be missed in both, any number of times. Have whoever could hide it leave evidence.
  - [A prune deleted objects of a kept point](../restore/prunes-that-race.md)
- **A point replaces another only on proof.** It must have its objects, and come from the same data, by whichever command it arrives.
  - [Prunes and copies that lost the last sound point](../testing/last-sound-point.md)
  - [A prune replaced a sound point by a damaged one](../bugs/prune-keeps-a-damaged-point.md)
- **A request with no answer may still arrive.** A later try that succeeds does not change that, so leave word in the store.
  - [Holds, roots and deletions that came late](../restore/late-requests.md)
  - [Three faults that a store's answers cannot settle](../restore/what-no-store-can-show.md)
  - [A timeout at the store counted as a refusal](../bugs/timed-out-delete-counts-as-refused.md)
- **Infer no owner, and no missing point.** What two situations with opposite answers both show proves nothing. Ask the operator, or refuse.
  - [A rehearsal or a clone became a repository's owner](../bugs/rehearsal-becomes-the-owner.md)
  - [`--as-of` passed over a lost point](../bugs/as-of-passes-over-a-lost-point.md)
- **A missing date or mark proves nothing.** Only the URL that the history names shows that no later point exists, and only the present owner is known to have served.
  - [What a repository can prove](../restore/what-a-repository-proves.md)
  - [`--as-of` passed the end of a copy](../bugs/as-of-passes-the-end-of-a-copy.md)
  - [`--as-of` gave a replaced cluster's point](../bugs/as-of-infers-who-served.md)
  - [An early take-over hid the tables that were not restored](../bugs/early-take-over-hides-tables.md)
  - [A promotion took a copy for the repository](../bugs/promotion-takes-a-copy-for-the-repository.md)
  - [A planned move trusted a replica under the same URL](../bugs/replica-under-the-same-url.md)
  - [A promoted cluster became its own repository's standby](../bugs/owner-follows-its-own-repository.md)
  - [A second standby hid a promotion](../bugs/second-standby-hides-a-promotion.md)
  - [A rollback voided a promotion's take-over](../bugs/rollback-voids-a-take-over.md)
  - [`status` advised taking over from a cluster that served](../bugs/status-advises-ousting-a-server.md)
  - [A take-over of another repository ruled out recent times](../bugs/unrelated-take-over-rules-out-times.md)
  - [After a power cut, `status` hid the failover](../bugs/power-cut-hides-a-failover.md)
  - [A failback deleted tables of the cluster's own](../bugs/failback-deletes-own-tables.md)
  - [A failback advised discarding writes that it could not check](../bugs/failed-check-advises-a-discard.md)
  - [The `Source` line was no proof](../bugs/source-line-is-no-proof.md)
  - [`status` hid a waiting promotion](../bugs/status-hides-a-waiting-promotion.md)
  - [An object without the key chose an old point](../bugs/altered-history-chooses-an-old-point.md)
- **One wrong answer is not damage.** Confirm it from another node, while the store serves the backup's root.
  - [A file that only one node lacked failed its table](../bugs/one-nodes-view-fails-table.md)
  - [`inspect --check` called a sound file damaged](../bugs/check-blames-sound-files.md)
  - [Without the right to list, a denied file failed its table](../bugs/denial-without-the-right-to-list.md)
- **A bad file holds up only its own table.** Keep the rest of the job moving. A status code does not tell a bad file from a bad store, so compare with a file that was served.
  - [Ten objects that always got 503 or 400 stopped a whole job](../restore/failing-stores.md)
  - [Many archived or denied files held up other tables](../bugs/archived-files-hold-up-other-tables.md)
  - [A served table waited behind archived shards](../bugs/served-table-waits-behind-archived-shards.md)
- **A folder is a remote store.** It can hang, or be unmounted and look empty. Never wait for it without a way out, and never create it again in mid-job.
  - [A hung backup folder stopped coordinators, restores and shutdowns](../bugs/hung-backup-folder.md)
  - [A backup straight into a mount point did not wait for its share](../bugs/backup-into-a-mount-point.md)
  - [A share that was mounted again stayed dead to Longshore](../bugs/remounted-share-stays-dead.md)
  - [A prune across a remount deleted every file](../bugs/prune-across-a-remount.md)
- **Slow is not dead.** A fixed timeout discards the same work for ever. Watch for progress, or let the timeout grow.
  - [A backup over a slow link threw its work away, and might never end](../bugs/backup-over-a-slow-link.md)
  - [A folder whose sync took over a minute never took a backup](../bugs/very-slow-store-counts-as-hung.md)
  - [A ranged read gave up although each attempt brought new bytes](../bugs/ranged-read-ignores-progress.md)
- **Compatible stores differ.** Rely on the manifest's hashes, and as little as possible on headers and status codes.
  - [A restore from `rclone serve s3` never ended](../bugs/range-with-status-200.md)
  - [A store that sent no Content-Length could not be read](../bugs/store-without-length.md)
  - [A standing backup to an S3 directory bucket stopped after 63 points](../bugs/directory-bucket-stops-a-standing-backup.md)
  - [A store that denies reads of absent objects got a restore refused](../bugs/history-probe-refuses-a-restore.md)
  - [Uploads signed a header that Google's S3 interface changes](../bugs/uploads-sign-accept-encoding.md)
- **Work that is thrown away is not progress.** A retry counts only once it gets further than the last.
  - [A backup whose large files were refused ran for ever with no reason](../restore/other-clouds.md#what-the-tests-found)
  - [`backups copy` never ended beside a standing backup that pruned](../bugs/copy-chases-a-pruning-source.md)
  - [`backups prune` never ended beside one](../bugs/prune-starves-beside-a-standing-prune.md)
- **Report the current cause.** Silence must not hide an error, and progress must clear one.
  - [A moment's silence hid why the store refused a restore](../bugs/stall-hid-denial.md)
  - [A restore kept blaming credentials that had been mended](../bugs/stale-store-error.md)
- **Backups never stop in silence.** The command that stops them says so, `status` goes on saying it, and no outage begins for a backup that cannot be made.
  - [After `recover --catalog`, backups stopped](../bugs/catalog-recovery-stops-backups.md)
  - [`status` hid a cancelled standing backup or standby](../bugs/status-hides-cancelled-protection.md)
  - [`freeze` stopped writes although no last backup could be made](../bugs/freeze-beside-a-failing-backup.md)
  - [A command whose terminal closed left its hold behind](../bugs/hangup-leaves-a-hold.md)
- **A store can change during a job.** On a retry, look its address up again, and read certificate authorities and credentials again.
  - [A job missed a store's failover, and a rotation of its keys](../restore/failing-stores.md)
- **Each point can be right while the repository goes wrong.** Test jobs, clusters and prunes beside each other, and then check which point a restore would choose.
  - [`--full` mended nothing beside a standing backup, and a lost cluster added stale points](../testing/standing-backup-and-runbook.md#what-did-not)
  - [A prune kept a point that could not be restored, and deleted the sound ones](../testing/promises-together.md#findings)
  - [A planned move hung beside a standing backup with a selection](../bugs/move-beside-a-selective-backup.md)
  - [A standby that could not delete its holds stopped all pruning](../bugs/standby-stops-all-pruning.md)
  - [A standby's hold stuck at its mirror](../bugs/standbys-hold-sticks-at-its-mirror.md)
- **Damage that a job gets round is still reported,** and a record outlives the list of jobs while a guard rests on it.
  - [A restore with a mirror hid the rot that it passed over](../bugs/mirror-hides-rot.md)
  - [So did a rollback, `diff` and the reading of a manifest](../bugs/comparison-hides-rot.md)
  - [A promotion's guards lapsed after 1,000 jobs](../bugs/promotion-is-forgotten.md)
