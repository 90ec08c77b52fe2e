# A replacement passed over a recovered shard, which then took writes into the deleted table

- **Found by** an independent test of the operator's tools: two lost disks, `recover --shard`, and the last copy's node cut off for 4 s while the new copies were made.
- **How it showed.** `restore --replace` succeeded. A later put through that node was acknowledged, and was in no table. Drops and renames did the same.
- **Causes.**
  - `View.Lost` counted voters, and only the leader's present report showed that one was enough. That report went with the node's session.
  - The mark that lets fences pass a shard stayed until the shard settled, which follows all its copies. A shard that served again kept taking waived fences.
- **Fix.** One function, `cannotServe`, gives a waiver and is asked again at each use; a waiver that is no longer proven ends. It needs all of these:
  - The shard is lost, or has only late replicas of a cancelled job.
  - No member may be its only voter. The record shows that without a new field: it has two abandoned members from a recovery until it settles with a second voter. Such a shard is down, not lost, while its node is away.
  - If two members are left, both have reported.
- **Rejected.** Waiving only once all but one member's disks are gone. Repair adds a joiner after the first loss, so the usual lost shard has two members, and one with no copy could never be dropped.
- **What it still rests on.** The report of a node with a session may be a few seconds old.
- **Cost.** A change waits for a lost shard's absent member if another member is left, until the node returns or is given up. One new log command, `end_waiver`; before `upgrade finish`, the change waits for the shard's repair instead.
- **Tests.** `TestARecoveredShardWhoseNodeIsAwayIsNotPassedOver`, `TestAReplacementWaitsForARecoveredShardThatDoesNotReport`, `TestAMissingReportWaivesNoFenceWhereTwoMembersAreLeft`.
