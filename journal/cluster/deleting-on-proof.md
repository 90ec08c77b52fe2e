# Deleting only on proof

**Problem.** A node deleted whatever no record named, and set-aside data once no shard was down. Both are statements about absence, and a wrong name, a blank catalog or staggered snapshots made them true of last copies.

**Decision.** A process asks the leader before it deletes, and the answer counts only if it is from the cluster and lineage in the folder's `IDENTITY`, with a table mark no lower than the folder has seen.
Keys are spare if their shard's leader serves them from a sound copy, or if the catalog gave their ids out and no table has them any longer.

| Option | Why not |
|---|---|
| Make every disowned replica a remnant, and ask afterwards | Each remnant is compared with every record, so a large drop would cost the square of a node's replicas |
| A stored set of dropped ids | It grows with each cycle of create and drop, and says nothing about drops before the upgrade |
| Compare revisions to find an older catalog | Elections and restarts raise them. The table mark rises only when ids are given out |
| Demand two sound copies elsewhere | A damaged replica is replaced in place, and a recovered shard is refilled, while only one exists |

None of these was measured.

**Limits.** The mark reaches the disk up to a second late. A node that is away while an older catalog gives out more ids than it lost sees nothing wrong with the mark, and relies on the coordinators' check of its hello.
A late replica's log, which has no pairs, and downloads that never became a replica, are deleted without asking. A snapshot erases a remnant of its keys once it has arrived whole, just before it is installed.
