# While any job was unfinished, an earlier release's empty tables got no trace

**Found by** an independent test of the fix in bug-tables-without-a-trace.md.

**How it showed.** A cluster was upgraded with a paused restore, and its catalog was then rebuilt from a coordinator that had missed the restores. Of 84 ready tables, the 40 empty ones were gone.

**Cause.** The pass that orders the traces waited until no job ran, paused or not.

**Fix** (`coordinator/balance/traces.go`). It waits for no job. A shard that is still loading gets its traces from its seal. One that the earlier release sealed and did not publish can take no order,
which would make it look published. The catalog notes one range that covers all those, and the pass goes over it again once they are published or gone.

| Rejected on paper | Why |
|---|---|
| Stop the pass at such a shard | A paused job would still hold up every later table |
| Order the traces in the publishing | An earlier release's log would replay differently |

**Cost.** An optional span in the catalog's header. A restore that runs across the upgrade ends only after its published shards have carried out one more order.
If two such restores each have a half-loaded group, the empty tables in those groups' sealed shards are traced only once both groups have opened.

**Tests.** `TestAPausedJobHoldsUpOnlyTheTracesOfItsUnpublishedShards`. It and `TestAnEmptyTableOfAnEarlierReleaseIsGivenATrace` now go through the leader's decision function.
