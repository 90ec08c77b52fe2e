# A summary listed 56 sound nodes as behind

**Found by** an independent test on 150 unequal machines.

**Cause.** The line named every node that may hold less than its share, and called them "slow, failing, draining, absent". On unequal machines that is every slower one.

**Fix.** The line is now `Lighter`, and says that the nodes were slower or away, and where real trouble is shown. (A first wording called this usual for slower machines, and said so of two dead ones on real machines. The same run showed "0 B/s" for 4 s under a new leader, which had not measured a rate yet; the line now leaves it out.) It uses `units.Some`, which gives five names and a count. So do the four other lists that had no bound:
a promotion's warning, the repaired shards in `verify`, the processes that have not confirmed a revocation, and the lab's named nodes. `--json` has the whole lists as before.

`recover --shard` still gives a line to each shard, since the operator agrees to each loss. The other lists are bounded already, or hold only coordinators, witnesses or one shard's replicas.

**Cost.** `cert revoke` names five processes at a time.

**Test.** `TestASummaryNamesAFewNodesAndCountsTheRest`.
