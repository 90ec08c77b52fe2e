# `node remove` and `node maintain` let go of nodes that the catalog needed

- **Found by** independent tests of the catalog and of maintenance.
- **How it showed.** Three nodes were removed while their successors' disks took 2 s for a sync. Each command returned with the keepers unchanged, and the catalog then needed a forced recovery. In a cluster of four nodes, both nodes of a zone were called safe to stop after its coordinator had stopped, and look-ups failed without them.
- **Cause.** A removal waited 5 s for the node to stop being a keeper, and then went on. Maintenance counted shards and witnesses, but not keepers. The leader also replaced a stopped coordinator by a node that was under maintenance, which raised the number of nodes in a quorum.
- **Fix.** One function, `keptlog.Unreliable`, applies the quorum's own rule to the keepers that run and will stay. The three commands wait for it, for the present list and for one that is being appointed. The leader makes no change from a list that passes it to one that does not.
- **Cost.** In a small cluster with a process down, the commands wait for that process.
- **Test.** `TestNoKeeperIsLetGoWhileTheCatalogNeedsIt`, and the case "a zone is being stopped" of `TestChoose`.
