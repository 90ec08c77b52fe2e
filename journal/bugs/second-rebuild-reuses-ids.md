# A second rebuild from the same saved coordinator reused ids and revisions

**Found by** an independent test of the operator's tools.

**How it showed.** Drops and renames succeeded and did nothing, the old table was served under its name, and later writes were lost.

**Cause.** A rebuild added a constant to the survivor's counters, so two rebuilds from one copy landed in the same range. Shards were then ahead of their orders, ignored them, and reported them done.

**Fix.** The counters leap to a number made from the time of the rebuild. Clocks can be wrong, so each node also says the highest revision that it has seen, and a rebuilt catalog
that is behind it leaps again before it gives that node any order. A leader that is ahead of its order does not call it done, and its shard shows as unavailable, with the reason.

**Tests.** `TestRebuildsFromOneCopyUseNoNumberTwice`, `TestARebuildThatLandsBehindTheNodesLeapsAgain`, `TestAShardThatIsAheadOfItsOrderDoesNotCallItDone`, and the second rebuild in `TestASurvivorThatMissedEveryKindOfChange`.

**Cost.** After a rebuild, new ids of shards and jobs have 16 digits where they had 11. They stay below 2^53 until 2042.
