# A patch was committed without its holders, or waited for the wrong one

**Found by** an independent test.

**How it showed.** A node was cut off from its peers, but not from the coordinators, during a rollback's pause. Every shard served, and the
table stayed closed until the path healed. And with both nodes of one staged file stopped, a rollback closed a sound table, and only then
found that it could not write it.

**Cause.** The leader turned to a file's second holder only when the call to the first ended. That node retried for ever, and each of its
reports of trouble counted as a sign of life. Nothing looked at the holders before the fence or the commit.

**Fix.** A call ends once its node counts as away, or has reported only refusals for 3 s. That time doubles with each round, since
a try begins at the file's start. Files go to the holder that has failed least, so a bad node costs one wait and not one for each file.
A rollback checks the holders before the fence and before the commit, and compares a group again after 10 s without one. A standby
checks them before it commits a point, and otherwise stages it again.

The limit on silence stays at 45 s. A first patch lowered it to 10 s, but one window of writes can take longer than that on a thin link.

The same last check refuses to commit a switch whose estimate has passed `--max-pause` since the fence, as when a split has a shard compared twice.

**Cost.** With both holders of a file away, its groups are compared again whole. A file with one holder left is not copied again.

**Tests.** `test/whole/rollback_holders_test.go`.
