# Damage at a shard's edge broke replicas, or stopped repair for good

- **Found by** an independent test of storage.
- **How it showed.** A `table drop` beside unnoticed rot on two followers broke both, and the shard's other tables were down until an operator acted. And one rotten block that held writes of sixteen shards left all of them unrepaired.
- **Cause.** A file cannot be cut where it cannot be read. A drop that was refused for that reason counted as a failure to apply the log, and so did a snapshot. A new replica cannot claim its keys until every shard in the bad block has left
  the node, but at most eight replacements were ordered at once, and those eight waited for the rest.
- **Fixes.** After such a drop the fence hides the pairs, and the replica votes on and asks to be replaced. A snapshot is refused before it is installed. A new replica that waits for its neighbours says so, and does not count towards the eight.
  Damaged replicas of one shard are replaced in the order of their nodes' names, so that two nodes cannot each wait for the other.
- **Rejected.** Hiding the old pairs under a range deletion: reads and compactions would still meet the bad block.
- **Tests.** `TestDamageThatWouldFailAnInstallIsFoundBeforehand` in `internal/storage/engine`, `TestADropBesideRotKeepsTheReplicasVoting` in `internal/node` and `TestReplicasThatShareDamageAreAllReplaced` in `test/simulation`.
- **Cost.** All the shards in one bad block lack that copy at the same time. Reports have a new field.
- **Still open.** If one of those shards can never be replaced, [the others stay without that copy](shared-damage-blocks-a-refill.md).
