# A node that restarts while the catalog is down takes no part (open)

- **Found by** an independent check of clients' histories, on real processes.
- **How it showed.** With two coordinators down, a follower restarted and the other follower then died. The table did not serve until the catalog was back. Nothing was lost.
- **Cause.** A restarted replica recovers from the members in its shard's record, which must be read after the start. Peers' addresses come with the records too.
- **Not fixed.** Records kept on the disk are as old as the disk. The catalog is also what keeps a removed folder out, and what chooses between [a clone and its original](../cluster/twins.md). A node that admitted itself would need
  all three from its peers, as coordinators have them, and that change to the rule for old disks needs the models again.
- **A design.** A replica may take its own stored members for the record if every other member answers with the same ones, and no log of the three has a later change of members: any that was
  committed is in a majority of them, and at most one disk is old. It would also need stored addresses, and four more rules. It must admit itself only at the address that the catalog last admitted and if it
  was not superseded, or a clone and its original would depose each other in turn. Its peers must refuse it if they know it as removed. It must hand the lead on, as it cannot know of waived fences or a
  recovery and so may not serve. And it must not witness for others. Each touches the rules for old disks and clones, where a mistake loses writes.
- **Tried in the simulation, and not kept.** Most restarted hosts had no catalog, admitted themselves, and gave each replica its stored members. A new spell rolled a member back to before a move, and crashed the newcomer.

  | A replica with stored members recovers | Seeds that showed a fault of safety |
  |---|---|
  | By today's rule | 11 of 500; in those that were read, replicas applied different commands |
  | Only if every other member answers with the same members | 0 of 2,000 |
  | And no answering log has an unapplied change of members | 0 of 2,000 |

  One more seed crashed each form in the prototype's own code. By argument the last condition is needed, so the spell is still too weak: it would not catch a mistake there.
- **Why it stopped there.** The simulation has no removed nodes, no rebuilt catalog, and none of the node's own code, which is where the other four rules lie. A node without orders also cannot do all that a follower must:
  the right half of a split would get no members, and a merge across a dropped shard waits a minute for that shard's keys to be freed, and then breaks the replica. Those are by reading.
  The bug takes a lost catalog, a restart and one more failure, and loses nothing.
- **Test.** `TestANodeThatRestartsWhileTheCatalogIsDownTakesPart`, marked as failing.
