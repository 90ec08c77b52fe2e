# An interrupted prune deletes a point that a take-over keeps

**Found by** a third independent test of the fixes to repositories.

**How it shows.** A rehearsal's point has replaced the rightful owner's only one, and a prune deletes the latter's root. The store delays that request until a take-over has ousted the rehearsal, and the operator interrupts the stuck prune. The root goes, and only the disputed point is listed.

**Cause.** A prune [puts such roots back](slow-prune-outlasts-a-take-over.md) only if its deletions have returned no error, and it keeps them only in memory.

**Fix.** A prune saves each root in a hold before it deletes it, and drops the hold only after a look at the history. The hold's name has digests of the point's term and of the take-overs so far.
So any later prune can tell whether a take-over has come, and whether the point is still in the history, and then puts the root back. An interrupted prune tries that at once.

**Rejected.** Only putting the root back on an interrupt: the deletion may arrive after that, and a killed prune does nothing. Refusing take-overs beside a prune: the point would go all the same, and a dead prune would block a recovery.

**Cost.** A new kind of hold, two more requests for each pruned point, and a look at the history for each 1,024. An interrupt can take 10 s longer if the store hangs.
After a killed prune the point is missing until the next. A store that fails to save the roots is pruned all the same, since a full one could not be freed otherwise.

**Failed fix.** At first such a store had to take an empty notice, to show that it was only full. An independent test found that a full XFS takes not even that, and that the notice stopped the prune's own put-back.

It also found that under a retention policy, each pruned point left a hold and its release mark for the whole period, which slowed every job. A prune now first tries whether it can delete a new hold, and otherwise saves nothing.

**Still open** wherever nothing is saved, as a known issue. For retention policies, a folder that only prunes list may work; there was no time to test that. `TestAKilledPruneUnderARetentionPolicyLosesNoPointThatATakeOverKeeps` is marked.

**Tests.** `TestAnInterruptedPruneLosesNoPointThatATakeOverKeeps`, and those of `saved_test.go`.
