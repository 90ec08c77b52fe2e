# A power cut just after an emptied node had joined stopped a small cluster's catalog

- **Found by** seed 102 of the whole-system simulation, in its first hundred.
- **How it showed.** In a cluster of three nodes, one returned with an empty disk. All coordinators lost power 10 to 500 ms later. The catalog then waited for good for that node, which was running. Nothing was lost.
- **Cause.** Such coordinators need every node that still has its disk. A disk counts as lost once an [empty one has called in its place](namesakes-excuse-the-keepers.md), and only a coordinator's memory held that.
  After its admission the new disk has the cluster's id, so it never called as an empty one again, and it had yet to become a keeper.
- **Fix.** A disk also counts as the successor if the catalog has admitted it, and still lists the node's former disk as a keeper.
- **Test.** `TestTheCatalogOutlivesAPowerCutJustAfterAnEmptyDiskHasJoined` in `test/whole`. Four of its eight delays failed.
