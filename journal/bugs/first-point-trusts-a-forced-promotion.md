# The first point after a forced promotion had the old point's values

- **Found by** an independent test, before any release had it.
- **How it showed.** A standby's shard was recovered from a stale copy, and the standby was opened with `--now --force`. The next backup succeeded with the values of the promoted point, which the table lacked. If a client had written such a key, the point could not be restored.
- **Cause.** [The first point](../restore/new-tables-in-points.md) takes a promoted table to equal its point, and adds only clients' writes. It checked the totals in the catalog, which no recovery changes.
- **Fix.** Nodes note nothing for a standby that opens in doubt, or that a forced recovery of the catalog finds opening. A shard that has ever been recovered is compared too, since that may come after the promotion.
- **Test.** `TestTheFirstPointAfterAForcedPromotionHasWhatTheTablesHave`.
