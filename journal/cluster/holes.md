# Holes in a database

## The problem

Chaos seed 92111 failed P1, after more than 800 seeds in a row had passed: at the end, `verify` found that two replicas of a shard differed. The
fault had deleted one file of a killed node, `data/000014.log`. Its database had five write-ahead logs that were not yet flushed, as memtables
start small and each gets its own. Pebble replayed the other four without a word. A later log held the shard's applied index, so Raft saw
nothing to repeat, and the replica went on without the writes in between. As leader it would have served stale values.

[Our guard](../restore/ingest.md) noted only the newest log, and took a missing older one for flushed. Its test harmed every file of a disk in turn, but that
disk never had two live logs. A test with several then showed six silent cases: an older log removed or emptied, in either database.

We had also argued that damage to the log database's own files is at worst a rolled-back disk. That was wrong. A rollback loses the latest
writes, and [replication survives that](old-disks.md). These lose earlier writes and keep the later ones. Looking for more of the kind
found another: Pebble reads a MANIFEST up to its first flaw, so a byte flipped in the record of the last flush lost that flush's writes.

## Options

| Option | Verdict |
|---|---|
| Look for gaps in the logs' numbers, or in sequence numbers | Tables take file numbers too, and ingests take sequence numbers |
| Flush each memtable at once, so that one log is live | Not built. It narrows the window and does not close it |
| A note for each log, in the log database | Not built. That database cannot be written from inside the change of its own log |
| Read the oldest live log's number from the MANIFEST | Not built. Pebble does not export it, and it says nothing of the logs that follow |
| **An empty file whose name holds a journal's length and checksum** | Chosen. It is made or not, with nothing to tear, and serves both databases |

A log is sealed when it is closed, and the log database's MANIFEST at each of its rare syncs. The data database's MANIFEST is synced for every
ingest, so it keeps its cheaper note. A seal is removed, durably, before its file is removed or reused; without that sync, the test of power cuts
takes a sound disk for a damaged one. Losing a seal is harmless, and disks without any open as before.

The price is two more syncs of a folder for each log, and a disk that is set aside even if the harmed log was already flushed and only waiting for reuse.

## Found on the way

The new test cuts the power around every change to a seal, and keeps a random half of the unsynced names. It failed in about a third of its runs, and
we blamed the seals. But Pebble makes a new MANIFEST and the marker that points to it, and only then syncs the folder. If the marker alone
survives, a sound disk counts as damaged, and a power cut to a whole cluster could set several aside. A file system that keeps a folder's
changes in order cannot do that, but nothing obliges one to. The engine now syncs the folder after making a MANIFEST, a catalog of external files or a marker.

## What a review then found

Another model read the change against Pebble's source, and found a third hole. The note on the data database's MANIFEST was not synced, on the
argument that whatever relies on the data is written to the log database later. But a flushed log could be reused first. After a kill and a flaw in
the MANIFEST's last record, the disk kept its identity with 1 key of 11, the newest. The note is now synced before a log is removed or reused. Our first
way of doing that panicked when a full disk was closed, which the existing test of passing errors caught.

It also found that a start could replace a seal with an older note, and that the old marker's removal could outlast the new one's making. Both are fixed.

A build from before the seals removes logs and leaves their seals behind, so a later build would then set the disk aside. No such build has been
released, and we added no code for it. The saved cluster in the test data also predates the seals: it shows that such a disk still opens, and no saved disk has any.

## Two damaged spans that waited for each other

A hundred runs with only disk faults and kills, made to test the seals, found an older fault in seed 93049. One flipped byte left a node unable to take back
three shards, so a job never ended. Before Pebble cuts a table at a span's edge, the engine checks that the table can be read there ([why](../restore/ingest.md)). It
did so with an iterator over the whole database, and blamed any error on whichever table lay across the edge. Here that table was sound. The error came
from a piece of the corrupt file far away, whose own removal was refused in the same way because of the first piece.

Narrowing the iterator to leave the distant table out was rejected: a bound can keep it from the very block that Pebble's cut will read, and
that would lose a neighbour's keys. After an error, the engine now opens each table that lies across the edge, and makes Pebble's seek itself.
