# With 6, 7 or 11 shards, one full disk of five still paused a restore

- **Found by** an independent test of the [fix for rounding](one-full-disk-pauses-restore.md).
- **How it showed.** A restore of 22 MB was accepted, ended with 11 shards and stayed paused, although 8 or 12 would have met the bound.
- **Cause.** The plan counted on a split that did not happen. Merges were limited to a quarter of the shards, and 11 needs three.
- **Fix.** Up to half of the shards may be merged away (`plan.ShardsToAdd`). With that, four nodes of five can meet the bound from any count, with no split.
- **Cost.** Such a job may end with half as many shards as planned. It still merges no more than it must.
- **Tests.** `TestAJobOfFewShardsMergesAsManyAsRoundingNeeds` and `TestRoundingIsMadeUpForBySplitsOrMerges`.
