# Until `upgrade finish`, a promotion named no copy that lacked its point

- **Found by** an independent test.
- **How it showed.** A node was paused during the last points. The summary had no warning, and neither had `recover --shard`.
- **Cause.** Cluster version 6 has no field for those nodes, so nobody looked, and that read as "none is behind".
- **Fix.** The copies are always asked. In version 6 the names follow the outcome's text about the bounds, which the sixth release stores and shows. The summary and the recovery's risks read either place.
- **Cost.** In version 6 a recovery adds no second warning to the job, since an older coordinator may apply the same entry.
- **Test.** `TestAPromotionNamesAnAbsentCopyBeforeAnUpgradeIsFinished`.
