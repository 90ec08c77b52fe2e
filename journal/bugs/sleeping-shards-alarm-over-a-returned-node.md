# After a restart, `status` called a returned node's old data the last copy

- **Found by** an independent test.
- **How it showed.** A node's replicas had been replaced, and the whole cluster restarted. `status` exited with 1 until every shard had woken, which took a minute for 4,400.
- **Cause.** A sleeping shard rightly frees no old copy, and any copy that was kept for 3 s counted as a problem.
- **Fix.** Those 3 s begin once none of the node's copies waits for a sleeping shard. Nothing is deleted any sooner, and a drain still warns of the copies. Waking those shards first was not needed, and would add to the elections after a restart.
- **Cost.** A copy that really is stuck is listed only once the node's other shards have woken. A lost shard is listed at once, as before.
- **Test.** `TestSleepingShardsRaiseNoAlarmOverAReturnedNode`.
