# A shard whose disks were all older than its record went on serving

**Found by** an independent test, which took the coordinators' snapshots a few seconds after the nodes'.

**How it showed.** With no command and no warning:

| The shard had missed | Then |
|---|---|
| A merge | It merged again, across the keys that it lacked, and all three copies of those were erased. Or it was merged into its neighbour, which broke all of that one's replicas |
| A split | It served the right half's keys, and after `recover --shard` two groups did |
| A rename | An idle client's writes to the name's new table went into the renamed one |

**Cause.** The catalog forgets an order once it is carried out, and nothing compared the group with its record afterwards. Only a survivor of `recover --shard` was checked.

**Fix.** The record keeps the gen of its last fence, split or merge. A replica below it serves nothing, commits no order and sends no snapshot (`internal/node/missed.go`). If it leads, it confirms by a read that the whole group is behind, and says so.
The coordinator then orders all fences again if the shard ends where its record does. Otherwise the shard counts as lost, and `recover --shard` already knows how to make up for splits and merges.
By reading, a merge that was ordered but not yet done could also break its left shard, whose leader now waits until its own node's right shard is frozen again. That has no test.

**A failed first try.** No survivor had ever been a leader before. It committed the recovery's order in its old group, never gathered its keys, and the command hung. It now waits until it is alone.

| Option | Why not |
|---|---|
| Compare the ends only | It misses renames, and ends differ for a moment in every split |
| Compare with the record's gen | A seal, and moves before publishing, commit no order. The next order would also hide the gap |
| Recover such shards unasked | The operator may have later disks to mount |

**Cost.** One field in records, one in reports, and one log command. A follower that lags behind such an order serves no reads while there is no leader. Orders from before `upgrade finish` [needed more](old-disks-around-an-upgrade.md).

**Tests.** `TestAShardWhoseDisksAllMissedAMergeWaitsToBeRecovered`, `TestAShardWhoseDisksAllMissedASplitWaitsToBeRecovered`, `TestAShardWhoseDisksAllMissedARenameIsFencedAgain`.

## What an independent test of the fix found

| Fault | Cause | Outcome | Test |
|---|---|---|---|
| After a missed merge, the recovery undid a write that two members' nodes kept | It took the left half's leader, whatever the age of its right half | Of the members that keep up, it takes the one with the latest right half | `TestAMissedMergeIsRecoveredFromTheLatestRightHalf` |
| After a missed split, with a node away, the command hung | The right half waited for the absent member, and the left for the right | The left half's leader counts before a member that has not reported | `TestAMissedSplitIsRecoveredWhileAMemberIsAway` |
| A merged shard whose halves are on different nodes cannot be recovered | A survivor gathers only its own node's copies | [The recovery undoes the merge](../cluster/recovering-in-parts.md) | `TestAMergeOfShardsOnDifferentNodesCanBeMadeUp` |
