# Late replicas' logs grew without bound

**Found by** a review of the manual, which stated it as a limit.

**How it showed.** With the job paused and a low `repair limit`, nothing filled a late replica, which kept every write.

**Cause.** The snapshot that an overlong log asks for kept to that limit.

**First fix.** It does not. That was no bound: the copy still waits for one of a node's eight slots, and may be slower than the writes, or keep failing.

**Fix.** At 64 MiB, or four times a node's share for all such logs, the replica tells its leader, which treats it like a member with a full disk. It is sent no more puts until it has its data.

| Other options | Why not |
|---|---|
| Always refuse the shard's puts | Two sound copies can take them |
| Let the late replica refuse appends by itself | With two late replicas, the leader would withdraw its entries and step down, which cancels the copy that they wait for |

**Cost.** One copy of a shard passes `repair limit`, after 24 MiB of writes to it. Past the limit, a write needs both other replicas. With `--ready-copies 1`, puts are then refused and retried until a copy arrives. As on a full disk, deletes are still logged while the replica is needed.

**Tests.** `TestAnOverlongLogIsEndedWhateverTheLimits`, `TestTheLogOfAMemberWithoutDataStopsAtItsLimit`.
