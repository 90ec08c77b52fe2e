# An empty node was filled from all over a large cluster

- **Found** in the simulation, while looking for why a node of 1,008 real ones had [671 connections](../scale/meeting-a-thousand-nodes.md).
- **How it showed.** A node that was added to 300 ended with 122 partners, where the aim is 48. Each partner costs two connections.
- **Cause.** Balancing took from the fullest nodes in turn, and minded partners only in choosing among one giver's shards. Most givers have none that would bring no new partner.
- **Fix.** Balancing first makes the moves that give no partner to a node that has enough, and others only if there is none. The node now ends with at most 50, among 300 nodes and among 1,008.
- **Cost.** A cluster that cannot be evened out is searched once more in each census. The added node was filled in the same simulated time.
- **Wrong guesses.** A zone's loss, its repair and its return gave no node of 300 over 49 partners, before this change. And to skip only the givers that share no partner with the taker left 211 among 1,008: a giver must share two.
  The real run was not repeated, so this may not be all of its cause.
- **Test.** `TestAnEmptyNodeIsFilledFromFewOthers` in `test/simulation`.
