# An ousted cluster still returns through another copy

**Open.** It is among the README's known issues.

**Found by** a fourth independent test of the fixes to repositories.

**How it shows.** A rehearsal adds a point to each of two copies, and is ousted from one. `restore --mirror` then gives its data, and a plain copy from the other makes it the owner again. A prune can then delete the only rightful point.

**Cause,** from reading. Its term in the other copy has another id. The [rule against such terms](gaps-in-remembered-take-overs.md) leaves out those that were inferred from points with no history. It also leaves out the owner's, and a rehearsal on copies of the owner's disks has the owner's id.

**Why it is open.** No fix was tried so close to the release. The last tightening of this rule [refused rightful copies](failback-counts-as-another-history.md), and a clone's new term looks like the owner going on.

**Test.** `TestAnOustedClusterStaysOutWhateverItAddedToAnotherCopy`, which is marked, has both cases.
