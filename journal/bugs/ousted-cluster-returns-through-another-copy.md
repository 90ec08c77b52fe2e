# An ousted cluster still returns through another copy

**Found by** a fourth independent test of the fixes to repositories.

**How it shows.** A rehearsal adds a point to each of two copies, and is ousted from one. `restore --mirror` then gives its data, and a plain copy from the other makes it the owner again. A prune can then delete the only rightful point.

**Cause,** from reading. Its term in the other copy has another id. The [rule against such terms](gaps-in-remembered-take-overs.md) leaves out those that were inferred from points with no history. It also leaves out the owner's, and a rehearsal on copies of the owner's disks has the owner's id.

**Fix.** An inferred term counts like any other, if it has a point beyond the destination's newest.
A new term with the owner's id is accepted only if it cannot be the twin's. Unasked, a twin adds only where there is no point from after its disks were copied, and its rejected point is from after that.
So the term must follow a later point than the rejected one, and no take-over may have begun it. Terms now record that.

**Rejected.** Refusing every new term of that id: copies run one way, so each election would stop them again, for good. Listing in each term the others that its catalog has begun: that has no bound.

**Cost.** History entries have a new field, `take_over`. If the rightful owner changes its leader before its next point in a copy that has not heard of the take-over, or takes that copy over, one more copy needs `--take-over`.
A twin can still add to a repository itself before the owner's next point, as the README's limits say.

**Tests.** `TestAnOustedClusterStaysOutWhateverItAddedToAnotherCopy` and `TestAnOwnerGoesOnAfterItsTwinIsOusted`. `TestNoChainOfCopiesGivesAWrongPoint` now draws both cases.
Its model, and that of `TestNoMixOfCommandsGivesAStalePoint`, say which copies must pass and which must be refused, and allow either where that depends on elections.
