# One node's view failed a sound table while its peers could not reach the store

**Found by** an independent test of backups and stores, by reading. It was what remained of [a fault in the recheck](recheck-of-a-file.md).

**How it showed.** One node's view of the store lacked a file, and the other replicas' reads of it failed for some seconds. The table failed as damaged. No wrong data was served.

**Cause.** The node took "cannot tell", and silence, for agreement. Looking for the same mistake found a second: a peer whose share was unmounted,
or whose gateway sent a page of its own, answered "not intact".

**Fix.** Damage needs a peer's word that the file is missing or altered, and a peer gives it only if the store serves it the backup's root just afterwards.
Without that word the node reports trouble, names the file and the peers, and asks again.

**Cost.** A file that is really damaged pauses the job instead of failing its table, for as long as only one of the shard's nodes can read the store.

**Tests.** `TestAPeerThatCannotReachTheStoreConfirmsNoDamage` and `TestAPeerWithoutItsShareConfirmsNoDamage` in `internal/node/load`.
