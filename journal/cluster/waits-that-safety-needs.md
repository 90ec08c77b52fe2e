# Waits and assumptions that safety needs

Several known issues had been renamed as limits without an argument. Each was examined again. A wait stays only if the processes that wait would see exactly the same in a history where going on loses a write or gives an old answer.
Two did not meet that test, and are fixed: [a second stop after a reboot](../bugs/second-stop-after-a-reboot.md), and [a node that had been cut off](../bugs/hung-call-hides-a-lost-zone.md).

The arguments use three promises. No clock is trusted, and any one disk of a shard may be rolled back or cloned (P7). The loss of any one zone leaves every shard serving. A, B and C are a shard's members.

## Shards

| The wait | The history that looks the same | Test |
|---|---|---|
| A is absent, and B's disk is old or empty | A and B took a write that C missed | `TestGivingUpTheAbsentEndsEachStatedWait` |
| A's zone does not return from a power cut | C's zone lost power first, the other two took a write, and B's zone came back from snapshots | The same |
| A's zone is away, and B restarts together with a witness | C's zone was cut off during a write. B and that witness were then rolled back | The same |
| A machine reboots as a zone is lost | [It is a clone](../bugs/cloned-witness.md#why-something-must-wait), and its original is with that zone. The two sides can each go on only if the other may not, and the other side is a plain crash beside a lost zone | `TestTheWaitAfterARebootAsAZoneIsLostEndsWhenItReturns`; `TestAReplacedWitnessProvesNoOldDisk` plays the other history |
| A and three witnesses of B are absent, so reads wait too | Those four have proven a clone of B, and taken a write with it | `TestReadsWaitWithoutAMemberAndThreeWitnessesUntilTheyReturn` |
| Without witnesses, A is absent and B restarts | A and B took a write that C missed, and B was rolled back | `TestGivingUpTheAbsentEndsEachStatedWait` |
| Without witnesses, B and C restart, and A's log is broken or has a bad sector | The same, and the sector holds that write. Its reads work again later | `TestAnOutageOfReadsBesideAnOldDiskLosesNothing` |

The last wait could be narrowed, by reading what is left of the log to see that it ends no later than the others. It could not be removed, as the bad sector may be the log's end. That was not built.

## Layouts without witnesses

Take three zones, of which one has the single node A. C's zone is lost, so A and B must take writes that only A and B's zone know of. Then A stops, B's zone is rolled back, and C's returns.
Each shard has one old disk, and nobody that answers remembers the writes. That looks like a power cut from which A alone has not returned, so P11 cannot hold there.

With four zones of which three have one node each, losing the large zone leaves A, B and one witness, which may be rolled back with B. Coordinators cannot stand in, since all their disks may be old.

`TestAllNodesHaveWitnessesInEveryLayoutThatAllowsProofs` counts who would remember, for every layout of six or more nodes in up to five zones of up to five. Some node lacks witnesses in just those where nobody would.
Giving such layouts five witnesses anyway would stop writes whenever their largest zone is lost.

## Old disks that nobody can notice

Two of a shard's disks that go back together, while the third was away, are in the state that they would have had without the later writes. Witnesses notice that where they remember, but not in three nodes, nor if they went back too.
The same holds for any quorum: two of them share a fixed number of disks, and if all of those forget, nothing connects them. More replicas or keepers would raise the number, and never remove it.

## Nodes that were given up

Two members that reach each other and no coordinator must serve, since that is also what an outage of the catalog looks like. Only a lease could stop them, and that trusts clocks.
So `recover --gone` and `--force` ask the operator to stop such processes. Witnesses refuse a node that is gone, and [every final refusal](../bugs/replaced-nodes-go-on.md) now stops it.
Refusing the command while the node's address answers was not built: a node that a coordinator can reach has a session, or is told at its next call.

## While the catalog is down

- A shard whose members have all stopped waits. They may be three nodes that were given up, and whose table has been dropped.
- A node with an empty disk waits. Only the catalog can give it replicas.
- A node at a new address waits. It may be a clone, and the catalog chooses between clones. Safety does not need that, but two clones would otherwise shut each other out in turn. Its shards serve from the other two.

## The catalog

- **Three of six keepers are away.** If three were enough, clones of the coordinators could go on with the other three.
- **Most of the nodes among the keepers are away.** Clones of the coordinators that are keepers could go on with those nodes.
- In both cases `tables`, `shards` and `jobs` still print what the leader has, and say that it may be out of date. `TestTablesAreListedWithoutACoordinatorAndMostNodes` is back in that form. Tests of drops and restores beside a shard that is down need enough nodes for the keepers, so they keep their larger clusters.
- **Keepers with old disks.** Two quorums share two keepers, so one may forget. Where coordinators are keepers, they share only one node, so none may.

## Tests that allow for these

The simulation reboots machines only 4 s after it has lost a zone, which is the wait above. The trials `frozen disk` and `zone outage` allow 15 s: the 10 s of P12 are for broken paths, and a node that keeps falling silent may take 12 s to be noticed.
