# A node on an empty disk was ready before it had its copies

- **Found by** a review of the manual's caveats, and then shown on real processes.
- **How it showed.** Two nodes got new disks in turn, paced by `/readyz` as Kubernetes does. The table was then down.
- **Cause.** Readiness looked only at the replicas that the node had. An empty disk has none, and is not told of those on its predecessor.
- **Fix.** The orders say whether any shard still lists a replica on an earlier disk of the name. The node also waits for its own replicas that are broken or still being filled, except late ones and those that are moving from other nodes.
- **Cost.** A rollout waits for repair, and stops at a shard that cannot be repaired.
- **Test.** `TestANodeOnAnEmptyDiskIsReadyOnlyWithItsCopies`.
