# A replica that shares a damaged block cannot be copied back until its neighbours are replaced (open)

- **Found by** an independent test of storage.
- **How it shows.** Two shards share a damaged block on one node, and no other node can take either. One is deleted there to be copied back. The other can never be replaced, because all of its copies are damaged. The first then stays on two copies.
- **Cause.** To cut a local table, Pebble reads the block at the cut. So the block can only go once nobody owns any key in it.
- **Partly fixed.** `status` advises dropping the neighbour's tables. If its shard had other tables too, that drop failed at the same block, so nothing ever ended the wait. A repeated drop now takes the released keys beside it along (`Lease.DropAgain`).
- **Considered, in two attempts, mostly by reading Pebble's source.**

  | Way | Why not |
  |---|---|
  | `DB.Excise`, which can cut without reading | It does so only for attached files. Those never hold two shards unless one was split, and it fails on a span that ends at such a file's last key |
  | `DB.Excise` of a span that can hold no key, just before the edge | Tried. It divides an attached file and removes nothing, but the shared file is a local one |
  | A range deletion over the old pairs | Tried. Gets work, but every scan and compaction of the new replica seeks past the deletion into the block, and fails |
  | Attaching the neighbour's part of the file as an external one | All its keys would get one new sequence number, and hide later writes |
  | Listing the file as a remote one just for `DB.Excise` | Pebble has no atomic way to change that. A crash in between leaves what may be the last copy listed twice, or not at all |
  | Answering the cut's read with a made-up block | Pebble would cache it, and then say "no such key" for the neighbour's keys |
  | Cutting the whole block out, and recording the neighbour's keys in it as lost | It destroys part of what may be the last copy, after what may be a passing fault, and every read, scan, sum and snapshot would have to honour the record. A slip there answers "no such key" for stored data, which is worse than a missing third copy |

- **Tests.** `TestASpanIsRefilledBesideDamageThatStays` in `internal/storage/engine` is expected to fail. `TestDroppingTheDamagedTableFreesItsNeighboursSpan` there shows the way out.
