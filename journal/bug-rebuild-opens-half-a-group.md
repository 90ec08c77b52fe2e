# A rebuilt catalog can open half of a group that was never reported (open)

- **Found by** an independent test of [the record that reports tables](bug-job-counts-a-table-not-yet-stored.md). It is older than that.
- **How it shows.** One shard's nodes are paused when a group is published, everything dies, and the catalog is rebuilt from a coordinator that missed the restore. One table comes back as `recovered-ID`, and the other is deleted.
- **Cause.** Each shard stores its publishing by itself, and disks do not know the group.
- **Not tried.** Each replica could store its group's range of tables, so that one published copy keeps them all.
- **Test.** `TestAnUnknownGroupComesBackWholeOrNotAtAll` is expected to fail.
