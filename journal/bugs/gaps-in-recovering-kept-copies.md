# Three gaps in recovering from kept copies (open)

**Found by** an independent test of the fixes to recoveries.

**How it showed.** After two lost disks and one rollback: a rotten, later copy displaced a whole one, which was deleted; a recovery just after a node's start passed over its later copy; and `recover --shard all` rebuilt nothing while one half of a split had to wait.

**Cause.** A copy with no known damage counts as proof. A node that has not said what it keeps counts as keeping nothing. The confirming call adds the other half, and fails on it.

**Fix.** None was tried yet. Keeping other copies until the survivor has been read whole must still let a member make way for its refill.

**Cost.** None.

**Tests.** Marked: `TestNoCopyIsSpareUntilARecoveredOneHasBeenRead`, `TestARecoveryWaitsUntilEachNodeHasSaidWhatItKeeps`, `TestAHalfThatMustWaitIsLeftOutOfARecoverysPlan`.
