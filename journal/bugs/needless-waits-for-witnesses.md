# Groups waited for one absent process where they need not

- **Found by** an independent test of replication, on real processes, and by the simulation. None gave a wrong answer.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a power cut, one absent node and one emptied witness stopped shards whose members' disks were sound | The emptied witness counted as silent, and another was still set aside as possibly old. The one bad witness that the design allows was counted twice | An emptied witness is that one. `witnesses.pml` already checked this rule | `TestAnEmptiedWitnessBesideAnAbsentMemberBlocksNothing` |
| With nodes in two zones, a coordinator in a third zone or in none had no witnesses, so one absent coordinator stopped the catalog after a power cut | Its own zone made three, which allows two witnesses a zone | A coordinator's zone counts only if it has nodes | `TestACoordinatorsZoneCountsOnlyIfItHasNodes`, `TestChoosingWitnesses` |
| With a zone away, a process that was restarted just after one of its witnesses could not be proven until the zone returned | Three witnesses were left, and the restarted one was not sure yet | A process that is asked to stop calls its witnesses until three are sure or the rest are down | `TestACleanStopMakesARestartedWitnessSure`, `TestCleanStopsInQuickSuccessionWhileAZoneIsAway` |

The simulation had steered round the third by waiting out clean stops before it lost a zone. The second of its tests now aims at that moment.

**Cost.** A clean stop makes five more calls, and takes up to 2 s longer if too few witnesses answer. With nodes in two zones, a coordinator may now have three witnesses in one of them, as the nodes do.

## A second zone failed just after the first returned

- **How it showed.** In the simulation, groups waited for a zone that failed within seconds of the end of another's long outage.
- **Cause.** After 10 s without a zone, a disk took a third witness from another in place of an absent one, so that one more failure would not stop all its groups. The loss of that crowded zone then left two.
- **Fix.** The extra witness is a sixth, and the absent zone keeps its two. Three still witness a stamp, and a proof needs one answer more. Both models of witnesses hold with six.
- **The first version** listed the new witness's run one call after it had stored the change, and a crash in between left too few sure witnesses (seeds 22,012,052 and 22,026,174). A host now calls a candidate just before it chooses it.
- **Rejected.** Never crowding: during every zone outage one paused node would stop most shards, reads included. A second witness in the disk's own zone: a rollback of that zone would take two along.
- **Cost.** Late in a long outage, a power cut or two restarts that overlap now wait for the absent zone, as the promises say and as they always did in its first 10 s. No rule can have both: stamps on the own and the returned zone,
  and a proof by the own and the crowded one, share a single witness, whose disk may be old.
- **Tests.** `TestASecondZoneMayFailAsSoonAsTheFirstIsBack`, `TestAProcessMayCrashAsItTakesASixthWitness` and `TestAWitnessMayFailDuringALongOutageOfAZone`.

## Waits that stay

**A crash in that second.** Let P write with the lost zone, and have its stamp witnessed by that zone's two witnesses and W, while it cannot reach the other two. Roll P and W back together, which the promises allow.
The three that answer see just what they would see after two plain restarts. So P must wait.

**Zones of 3, 1, 1 and 1 nodes.** A node in a small zone has three of its five candidates in the large one. To outlive that zone, a stamp must count once the other two hold it. To be proven with one of those absent, the
disk must believe the last, whose own disk may be old. No choice of witnesses among these nodes gives both, and the cluster keeps the loss of a zone harmless. Lowering the quorum only once the large zone is away does not help: the stamp that records
the change would itself be held by just those two. Coordinators could serve as witnesses, but in so small a cluster they usually share machines with nodes, and one rollback would then take two witnesses along. So the wait stays.
`status` reports `no_witnesses` and advises a node in a small zone; `TestOneMoreNodeInASmallZoneGivesEveryNodeWitnesses` shows that one is enough.
It is a stated limit: `TestSixNodesInZonesOfThreeAndOneHaveNoWitnesses`.
