# Starting a large cluster cost the cube of its size

**Found by** a profile of the leader with 200 nodes.

**How it showed.** On slow machines, 1,000 nodes never started, and the leader used six cores.

**Cause.** Each change to any node had every session rank all nodes as witnesses again.

**Fix.** Only a change to one of its own candidates does that at once. Other changes wait until the last ranking is 10 ms old for each node, so all rankings together cost a constant per node and second.

**Cost.** With 1,000 nodes, a new node is offered as a witness up to 10 s later.

**Tests.** `TestOnlyAChangeToItsOwnCandidatesHasASessionRankAllNodesAtOnce`.
