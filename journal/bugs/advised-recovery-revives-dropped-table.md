# After a catalog rebuild, the advised recovery brought a dropped table back

**Found by** an independent test of recovery.

**How it showed.** A coordinator and a node missed the drop of a table with a shard of its own. After `recover --catalog` from that coordinator, `status` advised `recover --shard all`, which served the table again.

**Cause.** The other two nodes had deleted the shard with its tombstone. The catalog took their absent replicas for lost disks.

**Fix.** An unconfirmed shard with a replica that is absent from an unchanged disk was deleted on purpose. `status` reports it as `shard_seems_dropped` and advises the drop, and `--shard all` leaves it out.
It can still be recovered by its id, with a warning: the replica may instead have moved to a disk that was then lost, and nothing that is left can tell the two apart.

**Shards that the survivor never knew.** A later independent test of recovery showed the same with a table whose create was missed too. The rule had left out replicas that were learnt from a copy, as their disks are not known.
Now the node says it: it stores the catalog's leap when its disk first follows that catalog, and a disk from after the rebuild reports no replica as deleted (`TestTheLastCopyOfAnUnknownTableIsRecoveredUnlessItSeemsDropped`).
A disk that was replaced just before the catalog was lost, and not yet refilled, also makes such a shard seem dropped.

**A move looks the same.** Reading raised the doubt that a missed move is misjudged. It is, if the last copy missed the move too and the new members are lost or have yet to start.
A note on each node of why it deleted a replica was rejected on paper: the shard may have moved and then been dropped, so the answer would still be "either". Instead nothing rests on the guess.
The catalog used to delete such a shard unasked if it knew none of its tables, and no longer does (`TestAShardThatSeemsDroppedIsNotDeletedUnasked`). The advice begins with starting the other nodes.

**Tests.** `TestACopyThatMissedADropIsRecoveredOnlyByItsID`. `TestASurvivorThatMissedEveryKindOfChange` had been loosened to accept the wrong advice, and no longer does.

**Cost.** One more step for a shard that had only moved. If both other disks are lost as well, no trace of the drop is left, and `--shard all` brings the table back.
