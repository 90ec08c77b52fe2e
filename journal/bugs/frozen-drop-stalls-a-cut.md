# A drop on a frozen volume stalled a cut for 30 s

**Found by** an independent test of backups, once.

**How it showed.** Every try at a cut waited out its timeout, and table changes waited with it. We reproduced it with a replica whose pin blocks, and not on a frozen volume.

**Cause.** Pinning a replica takes a lock that a drop holds while it syncs.

**Fix.** A node leaves out a replica that it cannot pin in 2 s, and does not ask it again until that call has returned. The other replicas have the shard.

**Test.** `TestACutGoesOnWithoutAReplicaWhosePinWaits`. With the fix and a real frozen ext4 volume on one of three nodes, a backup right after a drop took under a second, in three of three tries.
