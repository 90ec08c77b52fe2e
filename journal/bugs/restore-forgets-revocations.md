# Revoked credentials worked again after a restore onto new disks

- **Found by** an independent test of credentials. The manual had it as a limit.
- **How it showed.** After the loss of every disk, a cluster with the same authority served the restored tables to a name that had been revoked.
- **Cause.** The list was only on the disks.
- **Fix.** Backups, recovery points and copies store it, by authority. A restore commits it before its job, and refuses a caller who is on it.
- **What failed.** A field in the root was rejected, since readers refuse unknown fields, and restoring an older point would then revive later names. One object that is replaced would lose a race between writers, and fail in a write-once store. Without the authority, a restore into a test cluster would have revoked that one's `admin`.
- **Cost.** One more request for a restore, and a few for each point of a cluster that has revocations. Names that are revoked after the last backup are still lost with the disks.
- **Test.** `TestRevocationsOutlastARestoreOntoNewDisks`, and those of `storage/revoked`.
