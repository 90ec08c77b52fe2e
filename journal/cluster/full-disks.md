# Full, frozen and damaged disks

## The problem

The first release kept 2% of a disk free for loads, at most 1 GiB, and nothing limited client writes. On three 120 MB disks, ordinary puts took the last
byte. Every replica's log write then waited for room, so each host counted as stalled, no group had a leader, and reads and drops failed too. Three empty nodes did not help.

## Limits

A margin that is a share of the free space shrinks to nothing, so each limit is now a share of the total, in one pure package. The total is used plus available bytes,
as in `df`. The file system's own size was the first guess; on the development machine that gave 69% full where `df` said 15%, because 160 of its 252 GB are reserved blocks.

Counting only Longshore's own bytes plus the free space would suit a laptop with a full shared disk better. It was rejected because several nodes on one disk would then
again chase a shrinking margin, and because operators watch `df`.

A pack is sparse until it is written, so downloads that start together each saw the same room. The engine now counts their unwritten bytes.

## Who refuses a put

| Option | Result |
|---|---|
| The leader, by its own disk | A follower with a smaller disk is still filled by others' leaders |
| The leader, if any member is full | Simple, but one full disk stops writes to all its shards until they have moved. The first release went on with two members |
| A full follower drops appends | With two full followers, one accepted put blocks the log, and so every delete and drop behind it |
| **The leader skips a full member while the others make a majority, and otherwise refuses puts** | Chosen. Only the leader knows whether a member is needed |

Hosts signal a full disk in their link frames, so this needs no coordinator. They look at the disk every beat, and after every 256 KiB of appended entries.
A full member is skipped only from the first put on, so an idle shard still applies deletes and drops there.

## Room to free room

- A reserve file is deleted when space runs out. It is allocated without a length, so copying a data folder does not copy it. Making it only on a disk that is getting
  full was rejected: another program can fill a disk in one step.
- Pebble retries a failed compaction at once, and each attempt fills the disk again before it fails. Compactions and staged tables now fail early, leaving half the reserve for logs.
- An 8 MiB memtable cannot be flushed into the last 5% of a 120 MB disk, and a drop must flush first. Memtables are at most 0.5% of the disk.

## Frozen or busy

A limit on the time of one sync, which is what Pebble's own disk health check offers, cannot tell the two apart: behind a gigabyte of other writes, a sync on a 55 MiB/s volume takes 20 s.
So the rule is about progress. The disk is frozen only if a test write waits and no write or sync at all has returned for 20 ticks. Ticks, because a paused process would otherwise blame its disk.

## Setting a disk aside

Every start-up error that did not come from the operating system used to count as damage. A release that made Pebble refuse its options would have emptied every node.
Now only Pebble's corruption mark, the engine's own checks and a short list count. The list came from the test that removes, cuts and flips every file: Pebble leaves a
missing file, a missing marker and a table of the wrong size unmarked.

What was set aside stayed for ever, and the refill then took the rest of the disk. Waiting for three whole copies before deleting it can deadlock, because the third may need
that space, so a serving majority is enough. The node asks about all shards, since the catalog has by then forgotten which were on the old disk.

## Exit status

A Go panic exits with 2, which is also the status for bad usage, and the documented unit did not restart after it. Dropping that line from the unit would have left installed units wrong,
so a crash now raises SIGABRT instead. The cost is a dump of every goroutine in the log.
