# Clean-up deleted the files of a backup that had a root

**Found by** independent tests of backups and stores, and of recovery.

**How it showed.** A gateway answered a few reads of `manifest.json` with its own page, with status 200 or 404. A job or an import that had just stored its
root took the page for another's root, failed, and deleted all that its root named. After `recover --catalog`, one such page made the cluster delete a backup that had succeeded.

**Cause.** Any 404 meant "no such object", and any body that was not ours meant "another writer's root".

**Fix.** Only `NoSuchKey` is absence, and only a root that `backup.Open` accepts is another's. `finalize.Naming` holds that rule for a job's sweep, which asks again
once it has seen objects, since its first look may have been at a bare mount point. Everything else is trouble: a job waits, and an import ends with
"outcome unknown" and keeps its files.

**Tests.** `TestNoSpoiledRequestBreaksABackup` and `TestAGatewaysPageIsPassingTrouble`.

**Cost.** A store that answers 404 without the code `NoSuchKey` is taken to be unreachable. If a file that is no root appears as `manifest.json` while a job runs,
the job pauses until it is removed, where it used to fail.
