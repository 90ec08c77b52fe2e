# `status` listed shards that waited for witnesses as serving

- **Found by** an independent test of replication, beside [another bug](silent-witnesses-listed-again.md).
- **How it showed.** A zone was away, and a member had too few witnesses, so every get and put failed. `status` named the witnesses, but had the shard under "Shards that serve".
- **Cause.** The coordinator took a leader and two running members to be enough. Two members decide nothing unless both have their disks witnessed.
- **Fix.** A shard needs a majority without a member that reports missing witnesses. That one rule decides `status`, `shards`, `tables` and the metrics, and the shard's note names the witnesses.
- **Limit.** A node reports a witness as missing after 10 s without an answer.
- **Test.** `TestAShardThatWaitsForWitnessesIsNotListedAsServing` in `internal/coordinator`.
