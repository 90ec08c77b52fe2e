# A standby of three nodes, with one away, applied no point that had a new table

**Found by** an independent test.

**How it showed.** The standby paused with "too few nodes" at the first such point. A planned move then hung, while its source was frozen.

**Cause.** A new table is loaded, and a load needed three live nodes to be planned, sealed and published. Repair normally moves an absent node's replicas, but here it has nowhere to put them.

**Fix.** While exactly two nodes can take replicas, a standby's load places the third replica on an absent one (`restore/absent.go`). The catalog makes it the shard's late replica,
the seal does not wait for its report, and the tables open once the other two are sound. That also covers a node that leaves in mid-load.

No new state of a Raft group arises. It is that of a late replica whose node died between its last report and the seal's order. The seal names the node's last known run,
so a later run recovers from the other two before it votes.

| Other option | Why not |
|---|---|
| Create the table empty, and fill it with a patch | An empty shard needs three nodes too. A patch also writes each byte about six times, and holds only so much |
| Found the group with two members | Repair, balancing and `status` all count on three, and it could not survive either's loss in any better way |

**Cost.** Such tables have two copies, perhaps in one zone, until the node returns or is replaced. Each such load stays listed as paused until then, and holds its point against prunes.
It needs cluster version 7. A standby with `--ready-copies 3`, or whose point cannot be held, waits as before, and so does any other restore.

**Tests.** `test/whole/standby_absent_test.go`.

**Two gaps,** found by an independent test of this fix. The load stood still with no reason if another node had died earlier, since only the cluster's first absent node was passed over; and if a live node was under maintenance, which is otherwise not counted on. The absent replica is now chosen for each shard, and maintenance does not hold the seal up. `TestAStandbyLoadsWithoutADeadNodeBesideAnotherIrregularity` shows both.
