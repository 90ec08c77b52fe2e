# Drops of other tables made a rollback close its table again and again

- **Found by** an independent test.
- **How it showed.** Beside an application that dropped a scratch table a few times a second, the rollback of one key never ended. It closed its table for 74 of its first 90 s.
- **Cause.** A drop closed every baseline of its shard, so the node forgot which keys had been written since the comparison. The job compared again while the table was closed, and lost that too.
- **Fix.** The baseline of a compared part outlives drops. It is never asked about a dropped table, whose fence refuses that first.
- **Left.** A job for a range of keys still tries without end, and with no rest between its pauses, if something else keeps calling its switch off.
- **Test.** `TestDropsOfOtherTablesDoNotHoldARollbackUp`.
