# A point's deletions were lost with the backup's compression

- **Found by** an independent test, with no fault. No release has it.
- **How it showed.** A sound recovery point with deletes and values that only Zstandard shrinks was called damaged: its tables read back with too many keys. If the one replica that reads back ran the sixth release, the restore succeeded, and upgraded replicas served the deleted keys.
- **Cause.** Changes that [would outgrow their plan](rewrites-outgrow-the-plan.md) are written again with the options of Pebble's lowest level. Those mark each deletion as obsolete, since nothing can lie below it there, and readers pass over it. The check of the staged table reads obsolete records too, and the test of that fallback had only puts.
- **Fix.** The engine's own tables never claim to be at the lowest level. Its other users of those options write no deletions. And the check of a staged table now hides obsolete records as readers do, so each replica would refuse such a table by itself.
- **Cost.** None.
- **Tests.** `TestDeletionsHideKeysWithEitherCompression` in `engine`. `TestThePlanCountsChangesAtTheirSizeAsTables` now deletes a key too.
