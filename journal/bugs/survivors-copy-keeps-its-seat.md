# Another copy of the survivor's folder kept its seat among the coordinators (partly open)

- **Found by** an independent test of the operator's tools, in two forms.
- **How it showed.** The catalog was rebuilt twice from one saved folder, the second time beside a working group. That rebuild gave way, and `status` was clean. When its coordinator next led, it removed the other two from the Raft group, and the loss of its one disk then lost the catalog.
  Or the survivor's disk was rolled back to just after the command, and started with the nodes before the other two coordinators. It overwrote both, which undid renames and a create.
- **Cause.** The survivor keeps its replica id, and as the only member it asks nobody whether its disk is old. Every copy of its folder therefore fitted its seat, with a log of its own. In the second form nodes showed that they had seen later orders, and the catalog took that for another rebuild and leapt past it.
- **Fix.** A coordinator gives its replica up when it hears a roster that seats it but cannot have come from it: one of another rebuild, or a later one while it is the only member (`coordinator/raftgroup/fork.go`). That is stored with the roster, so a crash cannot forget it.
  Nodes say which rebuild they follow. A catalog that is behind one of them in its own rebuild serves no more (`Predates`).
- **Two gaps, found by an independent test of that fix.** A catalog that had shrunk to one coordinator and grown again was not checked, since it was never rebuilt. Its old disk reused a table's id, so a new table answered with another's values and overwrote them.
  Any catalog now serves no more once a node shows a later revision. And without witnesses, the two intact coordinators waited for ever to reach the end of the forked log. Its replica now answers them as an emptied disk would (`Group.Disown`).
- **A regression, found by a second independent test.** With twelve nodes, their joining alone took the old copy's revision past the sound catalog's, and the two intact coordinators then refused themselves. Revisions of two histories cannot be compared.
  Restarting the nodes and then the coordinators ended that.
- **A fix for it that was undone.** Only a coordinator that was alone drew that conclusion. A third independent test started an empty coordinator beside the old disk, which admitted it, was no longer alone, and gave wrong answers with the nodes far ahead. A refusal is the lesser harm.
- **Rejected on paper.** Deleting the forked replica at once, since it may be the last copy. A new replica id for each rebuild mends only the first form, and copies the whole log on a disk that may be full.
- **Still so.** Nodes know the revisions of their replicas' last orders. If none that has started had an order since the copy was made, the old copy answers until a node that had, or another coordinator, reaches it. Each node that joins raises its revision too, and so does each restart: on real processes it served after three, and a new table read another's values.
  Nodes could store the gen of the last roster that they have followed, which an old copy does not raise by restarting. That changes what nodes store and needs its own tests, and was not built.
  An only member cannot wait for the others, which may be lost, and its witnesses may be lost with them. `TestADiskFromWhenItWasTheOnlyMemberDoesNotAnswerAlone` is expected to fail.
- **Cost.** One optional field in a node's hello, and one in a coordinator's stored roster. A survivor whose disk is rolled back is copied afresh, and if no other coordinator has the catalog, `recover --catalog` must be run again.
- **Tests.** `TestAVoidRebuildFromTheSameFolderGivesUpItsReplica`, `TestADiskFromWhenItWasTheOnlyMemberGivesUpItsReplica`, `TestAForkedReplicaHoldsUpNoRecovery`, `TestACatalogIsAnOldCopyIfANodeHasSeenALaterRevision` and `TestARebuiltCatalogIsAnOldCopyIfANodeHasFollowedItsRebuildFurther`.
