# A stuck restore of over 1.5 million tables held every name

**Known since** jobs first reserved their names by hashes (final-refusals.md).

**How it showed.** A job with more hashes than fit one log entry held every name until its tables were written. If the leader changed just then and the
manifest could not be read again, creates, renames and restores were refused until the store returned or the job was cancelled.

**Fix.** The hashes that do not fit are staged in earlier log entries, and the entry that opens the job takes them over if their count and sum are right.
Staged hashes reserve nothing, and the next job to open discards any that are left. A checkpoint's record may now have 1 GiB: at the old 32 MiB,
the hashes of 4.2 million tables would have made the checkpoint unreadable.

**Rejected.** Refusing such a restore takes away something that works. Holding only the job's prefix does not help the many that have none.

**What no fix can reach.** A job that the first release opened, and that is upgraded before it has written its tables, still holds every name while its manifest cannot
be read. Only that manifest has its names, so any name that was given away might be one of them.
The test of this open bug, `TestAStuckJobOfAnEarlierReleaseHoldsOnlyItsOwnNames`, asks for a name that such a job's record cannot tell from one of its own.
Granting it and failing the job's table on a clash would let a reader of that name get `no such key` while the job is restoring it, which breaks P2.
Freeing only the names outside the job's prefix is safe, but needs a new catalog command so that old logs replay as they did, and does nothing for a job with no prefix. It has not been built.

**Tests.** `TestAStuckJobOfMillionsOfTablesHoldsOnlyItsOwnNames` and `TestAJobDoesNotOpenWithAnothersStagedClaims` in `coordinator`. The first used to open a job with
no hashes at all and ask for a free name, which no safe catalog can grant. It now opens one as the leader does.
