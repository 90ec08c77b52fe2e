# A rollback opened a table whose copies could not be repaired, and then advised discarding writes

- **Found by** an independent test.
- **How it showed.** Both followers had a wrong bit in the table, and the leader one in a neighbour of the same shard. The table opened. The job then paused for good, and its advice lost the writes since the opening.
- **Cause.** The comparison proved one copy of the table, but a repair copies a whole shard. After the switch, the backup can no longer mend anything.
- **Fix.** A table is fenced only after one replica of each of its shards has read all of that shard. The comparison counts for what one node has read, and the leader reads the rest. Damage is then found while the table can still be loaded anew. A shard that loses its last whole copy just before the fence no longer waits 20 s.
  Rot that comes after the switch still pauses the job. Its advice is now `--keep-old`, which keeps the later writes.
- **Rejected.** Reading the table's three copies before the switch takes three times as long, and an absent node would hold it up.
- **Cost.** Up to one more reading of each shard that also has other tables or keys, or whose leader changed during the comparison. The pause is unchanged.
- **Still open.** A range of keys cannot be loaded anew, and the backup has nothing for the damage outside it. That job now ends with the reason, and changes nothing. Mending it takes a repair that joins the sound parts of several copies.
- **Tests.** `TestARollbackMendsATableWhoseCopiesHaveRottedApart`, `TestARangeIsNotOpenedInAShardWhoseCopiesHaveRottedApart`, `TestARollbackDoesNotSucceedIfItsLastCopyRotsAfterTheSwitch`.
