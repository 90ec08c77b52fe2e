# After a failback, a lagging copy counts as another history

**Open.** It is among the known issues.

**Found by** a fourth independent test of the fixes to repositories. It is a regression from [the fix for ousted clusters](gaps-in-remembered-take-overs.md).

**How it shows.** A standby recovers from a lagging vault, whose history then replaces the main repository's. The first cluster later restores the vault and takes it over. Plain copies to the main repository, and restores that name both, are refused.

**Cause,** from reading. The main repository has rejected the first cluster's last point. Copies run one way, so the vault never learns that, and the cluster's new term looks like an ousted one's return.

**Why it is open.** No fix was tried. Terms do not record an explicit take-over, so telling the two apart changes the format. Undoing the rule would let ousted clusters back, which loses points, whereas one more `--take-over` ends this refusal.

**Test.** `TestAFailbackCanBeCopied`, which is marked, also checks that workaround.
