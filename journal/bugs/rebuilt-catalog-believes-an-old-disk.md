# A rebuilt catalog believed an old disk's members (partly open)

**Found by** an independent test of the operator's tools.

**How it showed.** After `recover --catalog`, two of a shard's nodes started late with intact disks. The third had a disk from before the members changed: from when it was the only member after
`recover --shard`, or from when it made a majority with a node that was down while its replica moved away. The old group elected a leader, was confirmed and served an old value. When the two nodes
started, their good copies were deleted. The survivor had missed nothing, and without the rebuild the shard waits and keeps the write.

**Cause.** The rule for old disks rests on the catalog's list of members, and a rebuild threw that away twice. A record followed the newest copy in sight, even one older than itself.
And nodes gave an unconfirmed record gen 0, so that recovery asked only the members on the old disk.

**Fix.**

| Rule | Why |
|---|---|
| An unconfirmed record keeps the gen as of which its members were right, and moves it on with the members that it adopts | The node with the newest copy may go away again |
| A copy with other members from before that gen changes no members and confirms nothing, unless it leads and the record's nodes have listed their copies or been given up | The record's last order may never have reached the group. Only then are the older members right |
| Recovery also asks the record's members, until it sees a list that is as late (`Want.KnownGen`) | An old group must not even elect a leader. Its entry in a new term would outrank the good logs |
| Recovery asks every known node for a later list if the replica is the only member, or another is given up or holds no replica (`Want.Elsewhere`) | The survivor may have missed the change too. A member that still has its replica tells of the next list, so only these break the trail |

The leading coordinator applies the second rule when it proposes, and no command has changed, so stored logs replay to the same bounds and members as before.

**Two regressions, found by an independent test of the fix.** A whole shard whose last move never reached it waited for every absent node, and now waits only for those in its record. And a former member's copy could not be recovered
when every later one was lost. The record now goes back to it then, provided that it cannot elect a leader by itself. At first any second copy prevented that, as another independent test found; only one in its own group does.
If every node's disk goes back to before a move, a whole old group is left, and is not offered.

**Rejected on paper.**

| Idea | Why not |
|---|---|
| Refuse the old copy when the command is applied | Stored logs hold such commands, which took effect |
| Never confirm a copy from before the record's gen | The right half of a split starts at gen 0, and an order may not have been stored. Such shards would never open |
| Let the old group elect, and only put off confirming it | The good copies would then take its log as their floor |
| Have every shard wait for every node | One absent node would stop every table |

**Still so.** If the survivor never heard of the nodes to which the shard moved, and they start after the old disk has found its majority, the write is lost as before. Nothing that runs
knows of them: the catalog and the disks look exactly as they would if the shard had never moved and one copy were lost, and that shard must open. Only the operator knows which nodes exist.
Closing it takes their word that all have started, or a note of its successors that a node keeps for each replica that it deletes; the note would not help an only member.
Nodes that are given up with `recover --gone` are not waited for either, with or without a rebuild. A survey that an earlier release began may lack the gen, and then has only the last rule.

**Cost.** After a rebuild, a shard that lacks a copy waits for every known node to start or be given up, unless witnesses prove its disks. One whose last move never reached it waits for the node that it was to move to.
A copy that the record has left behind can be chosen by `recover --shard` only if it is the last of its group. Unconfirmed records have one more field, which earlier releases ignore.

**Tests.** `TestARebuiltCatalogDoesNotBelieveAnOldDisksMembers` on real processes, `TestARebuiltCatalogKeepsMembersThatAreLaterThanACopys`, `TestAMoveThatNeverReachedItsGroupWaitsForNoNodeOutsideItsRecord`, `TestAFormerMembersCopyIsRecordedOnceEveryLaterOneIsLost` and `TestVerdict`.
`TestAnOldDiskWaitsForNodesThatARebuiltCatalogNeverHeardOf` shows what remains, and is expected to fail.
