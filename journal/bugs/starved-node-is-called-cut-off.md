# A restore on overloaded machines gave up a sound node

- **Found by** `TestARestoreOnStarvedNodesEndsAndMovesLittle`, in one seed of 60. All 60 ended.
- **How it showed.** The leader logged that a node was cut off, and moved 6 replicas of 54. The job took 168 s and not about 105.
- **Cause.** When peers cannot connect to a node, the leader tries it too, and ended its session if that one try failed. This was a timeout on a node that did not [grow with the others' lateness](../scale/starved-cores.md).
- **Fix.** Tests must keep failing for as long as the slack, which is zero in a healthy cluster.
- **Cost.** Among overloaded nodes, one that is really cut off is given up as much as a minute later.
- **Test.** That test again fails past a tenth of the replicas, and runs four seeds.
