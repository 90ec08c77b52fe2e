# Recoveries cost copies that were later or sounder than the chosen one

**Found by** an independent test of the fixes to recoveries, and its leads.

**How it showed.** After two lost disks and one rollback:

| Fault | Cause | Fix |
|---|---|---|
| A rotten, later copy displaced a whole one, which was deleted | A copy with no known damage counted as proof | [Every unused copy is saved](../cluster/unused-copies.md) |
| A recovery just after a node's start passed over its later copy | A node that had not said what it keeps counted as keeping nothing | Each node sends a complete list once in each session. The command waits up to 4 s for those of live nodes, and its plan names the rest |
| `recover --shard all` rebuilt nothing while one half of a split had to wait | The plan took one half. The confirming call added the other, and failed on it | Halves that share a replica are planned together, or left together |
| By reading: of two kept copies from before a merge, one with an older right part could win | Only the first part was compared | The first part that differs decides |
| By reading: the chosen copy could change while the prompt waited | The confirming call planned afresh | The command plans again after the answer, and stops if the plan differs |

**Cost.** One call from each node to each new leader. See also the decision.

**Tests.** `TestACopyThatARecoveryDidNotUseIsSavedBeforeItGoes`, `TestALaterCopyThatARecoveryMissedIsLeftToTheOperator`, `TestARecoveryWaitsUntilEachLiveNodeHasSaidWhatItKeeps`,
`TestAHalfThatMustWaitKeepsTheOtherOutOfARecoverysPlan`, `TestEveryPartOfAKeptCopyCountsForItsAge`, `TestARecoveryStopsIfItsPlanChangesWhileItAsks`.

## What an independent test of saving unused copies found

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a recovery before `upgrade finish`, a returning node deleted a later copy | The record of the recovery waited for cluster version 5 | It is always made, since no command depends on it | `TestNodesAreToldOfARecoveryLongAfterIt` |
| `recover --gone` said that nothing was at risk on a node with a saved copy, and the node was then told to empty its folder | Both looked only at replicas | Both mention kept data | `TestGivingUpANodeNamesWhatItKeeps` |
