# Late replicas' logs grew without bound

**Found by** a review of the manual, which stated it as a limit.

**How it showed.** With the job paused and a low `repair limit`, nothing filled a late replica, which kept every write.

**Cause.** The snapshot that an overlong log asks for kept to that limit.

**Fix.** It does not. Refusing the shard's puts was the alternative, and would have made clients pay for an operator's limit.

**Cost.** One copy of a shard passes `repair limit`, once, after 24 MiB of writes to it. It still waits for one of a node's eight slots.

**Tests.** `TestAnOverlongLogIsEndedWhateverTheLimits`.
