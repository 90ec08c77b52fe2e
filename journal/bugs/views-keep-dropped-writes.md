# A slow copy or backup delays freeing the space of dropped writes (open)

**Found by** the runs [at full density](../scale/full-density.md), whose fix covered only restored files.

**Cause.** A view is an iterator, and Pebble keeps every file of the database for as long as one is open.

**Tried**, each on a real disk with one table viewed and another dropped:

| Attempt | Result |
|---|---|
| Pebble's snapshot of a key range, in place of the iterator | The dropped table's file stays. It pins the whole database too |
| Deleting the file behind Pebble's back, as is done for packs | No space comes back, since Pebble's cache keeps it open |
| A checkpoint of the view's span | 7 ms for a database of one file, with syncs. A cut takes 3,000 views on a node, and some on the path that applies writes |

Truncating the file would free the space. It was not built: Pebble does not show which of its obsolete files an open iterator can still read, so we would have to track every file's keys through ingests and excises, and one mistake would destroy data.
It would also gain little, since a backup has to keep the tables that it covers, and files that mix dropped and live keys would stay.

**What would fix it.** Iterators in Pebble that pin only the files within their bounds.

**Test.** `TestAViewKeepsNoWrittenFilesOfOtherKeys` is expected to fail.
