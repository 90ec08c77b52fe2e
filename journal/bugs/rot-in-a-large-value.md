# Rot in a large value stalled its readers for minutes

- **Found by** an independent test of repair.
- **How it showed.** With two bytes changed in the leader's copy of a 16 MB value, every get failed for the 120 s tried, beside two whole copies. The node kept leading, and `status` said that nothing was wrong.
- **Cause.** Before Pebble reports a wrong checksum, it searches for a single flipped bit: 327,680 sums of the whole block, which is 5 TB for this one. Every reader paid that, one of them with a lock that the whole node needs.
- **Fix.** Blocks of 128 KiB or more are checked as they are read. A damaged one is handed to Pebble with the checksum that its first try will find, so it fails at once. The block never passes: that checksum is wrong too. The get now takes under 1 s, and the repair 2 s.
- **Rejected.** Failing the read: it may be Pebble's reading ahead for a sound neighbour, which would then fail for good. Taking every large read for a block: reading ahead has the same lengths, so the file's index has to say where blocks end.
  Checking only in our own readers: a get that is stuck in Pebble would still hold its replica for minutes.
- **Cost.** Large blocks are summed twice, and a file's index is read once more when it first has a read of 128 KiB. A block under 256 KiB that arrives in two short reads can still be searched, for some seconds.
- **Test.** `TestRotInALargeValueIsFoundWithoutASearch` in `internal/storage/engine`.

## Ordinary blocks too

Leaving blocks under 128 KiB to Pebble was a wrong guess. One search of a 40 KB block takes only 0.75 CPU-s, but the readers of a block take turns, and a scan holds its replica's lock meanwhile.
An independent check of the promises saw one node's rot stop its shards' writes for 18, 27 and 82 s on busy cores.

| Option | Cost |
|---|---|
| Check every block of every file | A second checksum for each read, and 16 bytes of memory a block: 360 MB for 720 GB |
| Do so for a minute after any damage | The same in that minute, and a timer |
| Do so in the files that Pebble has reported (chosen first) | One search for each damaged file, and a map look-up for each read |

The same check then saw writes wait 13 s at most. It damages many files at once, with 40 processes on four cores, and two of its four runs had still not mended after 100 s.

## Many files at once

One search for each file was still too many. Two rules now replace it, and keep no list of blocks while nothing is damaged:

- A read that should be of one block is summed as it stands, which needs no index. Only if that fails are the file's blocks listed. This covers gets, and all of Pebble's reads of local files.
- For a minute after any damage, every block of every file is checked, which covers scans and compactions of restored files. Those lists are held weakly, so a collection frees them.

The cost is a second CRC of each block that a get reads from the disk. Scans of restored files that meet the very first damage still search, once each. So do copies and read-backs, which hold no lock, and scans of a restored file whose index is damaged too.
For other reads of such a file, the read itself stands for the block. Our first version of that also changed reads of files that are no tables, which `TestACrashAtEachStepOfALoadAndADrop` caught.
The tests are `TestNoGetOfARottenBlockWaitsForASearch` and `TestNoScanWaitsForASearchOnceAnyFileIsKnownToBeDamaged`.
