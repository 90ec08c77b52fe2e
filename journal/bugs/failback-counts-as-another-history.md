# After a failback, a lagging copy counts as another history

**Found by** a fourth independent test of the fixes to repositories. It is a regression from [the fix for ousted clusters](gaps-in-remembered-take-overs.md).

**How it shows.** A standby recovers from a lagging vault, whose history then replaces the main repository's. The first cluster later restores the vault and takes it over. Plain copies to the main repository, and restores that name both, are refused.

**Cause,** from reading. The main repository has rejected the first cluster's last point. Copies run one way, so the vault never learns that, and the cluster's new term looks like an ousted one's return.

**Fix.** A former owner's new term is accepted if it disputes no point of its successor, and so has that one's data, and if no take-over began the rejected term.

**Rejected.** Accepting every term that a take-over began. A cluster that took two copies over by mistake would then return through the second.

**Cost.** Terms record whether a take-over began them.

**Tests.** `TestAFailbackCanBeCopied`, `TestAFormerOwnersStaleDataIsNoFailback`, `TestAFailbackThatWasUndoneReturnsThroughNoCopy`.
