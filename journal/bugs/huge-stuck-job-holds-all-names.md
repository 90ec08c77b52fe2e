# A stuck restore of over 1.5 million tables held every name (partly a stated limit)

**Known since** jobs first reserved their names by hashes (final-refusals.md).

**How it showed.** A job with more hashes than fit one log entry held every name until its tables were written. If the leader changed just then and the
manifest could not be read again, creates, renames and restores were refused until the store returned or the job was cancelled.

**Fix.** The hashes that do not fit are staged in earlier log entries, and the entry that opens the job takes them over if their count and sum are right.
Staged hashes reserve nothing, and the next job to open discards any that are left. A checkpoint's record may now have 1 GiB: at the old 32 MiB,
the hashes of 4.2 million tables would have made the checkpoint unreadable.

**Rejected.** Refusing such a restore takes away something that works. Holding only the job's prefix does not help the many that have none.

**Jobs of the first release** have no hashes. One that was upgraded before it had written its tables held every name. That was long taken to last only while its manifest could not be read,
and to have no safe fix. A trial with both programs showed that it lasted for good: the planner has changed since, so the job could never go on. The leader now cancels such a job, which has no
shards yet, and its `reason` says to start it again. Nothing new is stored.

**What no fix can reach.** The second release stored no hashes for a job of over 1.5 million tables, and has today's planner. If such a job is upgraded before it has written its tables, it holds
every name while its manifest cannot be read. Only that manifest has its names, so any name that was given away might be one of them.
Such a job's record cannot tell its own names from others, so the upgrade notes say to cancel it: `TestACancelFreesTheNamesOfAHugeStuckJobOfTheSecondRelease`.
Granting it and failing the job's table on a clash would let a reader of that name get `no such key` while the job is restoring it, which breaks P2.
Freeing only the names outside the job's prefix and patterns was built and dropped: it needs a new catalog command, makes replay depend on how patterns match, and does nothing for a job that restores everything.

**Tests.** `TestAStuckJobOfMillionsOfTablesHoldsOnlyItsOwnNames` and `TestAJobDoesNotOpenWithAnothersStagedClaims` in `coordinator`. The first used to open a job with
no hashes at all and ask for a free name, which no safe catalog can grant. It now opens one as the leader does. `TestAStuckJobOfAnEarlierReleaseHoldsOnlyItsOwnNames` and `TestAJobThatCanGoOnKeepsItsNames` cover jobs without hashes.
