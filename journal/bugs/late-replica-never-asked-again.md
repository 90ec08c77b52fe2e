# After a disk was briefly full, late replicas were never filled

- **Found by** an independent test, which filled one disk for 10 s during a second pass.
- **How it showed.** Shards stayed on two copies beside a disk with room, and the job said "no progress" for ever.
- **Cause.** When a snapshot ended, the leader forgot that it was wanted, and sent one heartbeat to ask again. A stalled node did not answer. Its log was level, so nothing asked it after it had returned.
- **Fix.** The leader repeats that question until it is answered (`mayWantSnapshot`). That also covers a snapshot that arrived and filled nothing, and a lost heartbeat after the member's first request. Keeping the wish after a failure would cover neither.
- **Cost.** None while answers arrive.
- **Test.** `TestLateReplicasAreFilledAfterADiskWasBrieflyFull` in `test/whole`.
