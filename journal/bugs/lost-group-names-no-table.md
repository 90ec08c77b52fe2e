# After a cancel, nothing said which tables of a group were in a lost shard

- **Found by** an independent test of [the fix for a shard that is lost as it opens](lost-shard-counts-as-restored.md).
- **How it showed.** A group's shard lost every copy, and the job was cancelled as advised. `status` said to drop the tables that `tables` shows as unavailable for that reason, but all of the group had the same other reason.
- **Cause.** The listing did not look for an outage of a table that had yet to be reported.
- **Fix** (`internal/coordinator/listing.go`). It names the table's lost shard first.
- **Cost.** None.
- **Test.** `TestAfterACancelTheListingSaysWhichTablesOfAGroupAreInALostShard`.
