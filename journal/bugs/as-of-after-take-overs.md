# Three ways in which `--as-of` took a wrong point after a take-over

**Found by** a second independent test of the fixes to repositories.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rehearsal's root arrived after the take-over, and counted | Only listed points were set aside | The replaced history's newest is too, and stays so until it is older than all others | `TestARootThatArrivesAfterATakeOverIsSetAside` |
| A disputed point of the fourth release lost its dispute in a copy | Disputes are inferred from the points, and the other side had been pruned before it got its history | A copy keeps the earlier terms of either side if they show a dispute | `TestAnEarlierReleasesTakeOverDisputesPointsToo` |
| A mistaken take-over was undone from a pruned copy, and the points that this lacked stayed aside | Only the source's points came back | So does any point of a term that has come back, unless its cluster has another rejected term that could have added it | `TestUndoingATakeOverBringsBackThePointsThatItsSourceHasPruned` |

**Not changed.** A copy fails to bring a point, and a later copy comes from a source that has pruned it. The point then counts as pruned, although the first source may still have it. Copies have no identity, so that source's bytes are those that the first would have after a prune, or after the damaged point was given up. Both must end the refusal. That was [fixed later](pruned-source-clears-a-gap.md), by naming the source.
