# Deleting only on proof

**Problem.** A node deleted whatever no record named, and set-aside data once no shard was down. Both are statements about absence, and a wrong name, a blank catalog or staggered snapshots made them true of last copies.

**Decision.** A process asks the leader before it deletes, and the answer counts only if it is from the cluster and lineage in the folder's `IDENTITY`, with a table mark no lower than the folder has seen.
Keys are spare if their shard's leader serves them from a sound copy, or if the catalog gave their ids out and no table has them any longer.
After `recover --shard` that is no proof, so [earlier copies are saved first](unused-copies.md).

| Option | Why not |
|---|---|
| Make every disowned replica a remnant, and ask afterwards | Each remnant is compared with every record, so a large drop would cost the square of a node's replicas |
| A stored set of dropped ids | It grows with each cycle of create and drop, and says nothing about drops before the upgrade |
| Compare revisions to find an older catalog | Elections and restarts raise them. The table mark rises only when ids are given out |
| Demand two sound copies elsewhere | A damaged replica is replaced in place, and a recovered shard is refilled, while only one exists |

None of these was measured.

**Limits.** The mark reaches the disk up to a second late. A node that is away while an older catalog gives out more ids than it lost sees nothing wrong with the mark, and relies on the coordinators' check of its hello.
The leader's word that a shard serves rests on reports that may be 4 s old. No proof can be newer than its last message, and disks that are lost within that time cost what they would just after the deletion.

## Every place that deletes or overwrites data in a data folder

Backups have [rules of their own](../../docs/backup.md#pruning).

| Place | What goes | Proof |
|---|---|---|
| `node.retire` | A replica that no record names, or a late replica's log | The custodian's answer |
| `node.judgeRemnants` | Keys of a remnant | The custodian's answer, and no record counts on them |
| `process.deleteSetAside` | A damaged folder | The custodian's answer: every shard serves |
| `process.giveUpIfSpared`, `engine.setAside` | Nothing; files are only moved | The same answer, or damage that two openings have both met |
| `replica.drop`, `applyBatch` | A table's pairs; a key's value | A committed entry of the shard's log |
| `replica.claimGap` | What lies between two shards that merge | The committed merge, which buries those ids |
| `staged.Install`, `replica.evict` | The earlier copies of a snapshot's keys | The leader's whole snapshot, from this cluster, which Raft has accepted. A crash during the install leaves neither copy, as the sender has one |
| `node.startOver` | What a failed install has left | That snapshot |
| `replication.applyEffect` | The log of a shard that was absorbed | The committed merge. Its pairs stay |
| Truncation of a Raft log | Entries | They are applied and synced, or a later leader has replaced them |
| `remnants.forgetMergedWrites` | Writes that followed a merge | No remnant or frozen replica is left that they could be added to |
| `engine.Sweep` | Pairs that no stored record claims at a start | The record was removed by one of the above, or was never stored. Stamps refuse a log database of another time |
| `Loader.Drop`, the staging folder, a coordinator's spool | Downloads and unfinished copies | None is needed: no client has written to them |
| `engine.startAfresh` | The databases of a first start that never finished | The folder's own marker, and its parts name no other disk. The folders are pinned first |
| Compactions and rewrites | Files | Their live pairs are in new, synced files |
| `raftgroup.dropReplica` | A coordinator's Raft copy of the catalog | A committed roster gives it a new seat or removes it, or it has first saved the state as a keeper's copy |
| A keeper's install and truncation | Its copy of the catalog's log | A leader of the same lineage that holds its promise. Each lineage has a copy of its own |

**Tests.** `TestRandomMixUpsLoseNothing` in `test/e2e` mixes up folders, names, addresses, mounts and snapshots by a seed. `TestSpaceComesBackOnANodeThatWasAway` checks the other side.
