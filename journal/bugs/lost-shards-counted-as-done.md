# A restore counted damaged and discarded shards as done

**Found by** a review of the code.

**How it showed.** A cancelled restore that left nothing behind had all its shards in `shards_done`, and a failed one its damaged shards.

**Cause.** The figure was the shards that had been planned, less those still loading.

**Fix.** The job's record counts sealed shards, in the two places where it counts their bytes.

**Test.** `TestDiscardedShardsDoNotCountAsDone`.

**Cost.** A new field in the job's record. A job of an earlier release that did not succeed shows only the shards sealed since the upgrade.

**Left as they are.** Traffic after a power cut is documented as a lower bound. A failed table names some of its bad files and claims no more. Two refusals that show as trouble are quoted in the store's own words.
The `bottleneck` of a job is an estimate, and can still name the disk when one busy core is the limit.
