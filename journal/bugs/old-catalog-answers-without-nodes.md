# The catalog from before a rebuild answered until a node reached it (partly open)

**Found by** a review of the fixes in bug-old-catalog-outlives-its-rebuild.md.

**How it showed.** Two coordinators that `recover --catalog` had given up still ran, or came back, and had a leader. Until a node that knew of the rebuild greeted that leader, it denied tables that existed.
If they were started before the rebuilt one had ever run, they served in earnest, and its start undid their renames and turned their new tables into `recovered-ID`.

**Cause.** Two coordinators of three are a majority of the old group, and the survivor is a majority of the new one. Nothing made the two majorities meet.

**Fix.**

| Rule | Why |
|---|---|
| While a coordinator is out, a leader answers about tables and acts on jobs only if most nodes follow it (`coordinator/authority.go`) | A node follows one catalog at a time, and never an earlier one. So the nodes are where the two majorities meet |
| At its first start, a rebuilt coordinator asks the others before it shows its roster. If their group has a leader, it sets its disk aside and joins them | The catalog was not lost after all, and has every change |

| Rejected on paper | Why |
|---|---|
| Witnesses refuse the old coordinators' stamps | Clusters of under six nodes have none |
| A new leader waits until every node has had time to reach it | It adds 4 s to each failover that takes a node with it, and proves nothing if no node comes |
| The rebuilt coordinator refuses to start while the others work | A supervisor would start it again until it met an election |

**Cost.** With a coordinator and most nodes absent, table look-ups wait, where shards on the remaining nodes used to open. After a failover they wait for half of the nodes to reconnect.
The first start after a rebuild can take 2 s longer. The log database has one more record until then.

**Still open.** If the old group works after the rebuild and has no leader when the survivor first starts, what it accepted meanwhile is undone like any change that the survivor missed.
No fix is possible: to the survivor, stopped coordinators look like lost ones, and the old group cannot tell a rebuilt coordinator from an absent one, which P11 forbids it to wait for.

By reading, the majorities can also miss each other if most of the old catalog's nodes are ones that the survivor never knew, and for the up to 4 s in which a leader that was never stopped has yet to notice that its sessions are dead.

**Tests.** `TestTheCatalogFromBeforeARebuildAnswersNobodyWithoutItsNodes` on real processes, `TestTwoCatalogsAreNeverBothFollowedByMostNodes` and `TestARebuildGivesWayToAGroupThatIsAtWork`.
`TestARebuildUndoesNothingThatWasAcceptedAfterIt` is expected to fail.
