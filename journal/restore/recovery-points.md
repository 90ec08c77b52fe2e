# Recovery points: files with changes on top

**The problem.** A trial in an operator's role rejected Longshore first because every backup was full, so a restore lost a day of
writes. An increment had to restore near the floor, with the read-back checksum and with nothing through Raft.

All figures are single runs on a shared machine at a load average of 40 to 170, so CPU and latency are rough. [Performance](../testing/every-row.md#recovery-points) has the latest.

## What an increment is

| Option | Outcome |
|---|---|
| Reuse whole files by hash | Not built. In a prototype, changing 0.01% of the keys dirtied 29 files of 29 |
| Sorted runs for each table, above its base | Not built. Runs cross the base's file edges, so the planner would have to cut them, and a shard would have no totals of its own |
| **Each data file carries its own change lists, bounds and resulting totals** | Chosen. Entries still never overlap, so planning, sealing and publishing did not change |

Lists are not sstables. A restore folds them anyway, and an sstable's 800 bytes of overhead would be a third of a 1% change to a 256 KiB file.
With at most 8 lists, merged by size, 100 equal points stored each change 2.8 times on files of 2 MiB, and 4.7 times, manifests included, on the small files of `even`.
The price is requests: that restore made about six for each copy of a file. The links and the store's bandwidth still set its time.

## Finding the changes

Comparison needs no state on nodes, and is right whatever split, moved, crashed or was restored. Comparing with the files would download all of them, so each
has a list of its keys and the checksum's own pair hashes. Their sum must equal the entry's checksum, which checks every comparison.

| Data, 1% of the keys changed | Stored, over the changed bytes | Read from the store, over the base |
|---|---|---|
| Sequential keys, 200-byte values | 0.94 | 0.06 |
| Random keys of 32 characters | 0.88 | **0.16** |
| 20-byte values, for which no list is worth storing | 0.78 | **1.0** |

The goal of a tenth thus depends on the data. Nodes also scan all their data for each point, and changed files twice.

## Encryption

The study advised sio for objects and age for keys. Neither is used. The manifest already has a SHA-256 of every extent, so sealing the root authenticates everything, and
the rest needs only secrecy. AES-CTR from the standard library keeps sizes and offsets, so resumed reads, bundles and peer copies needed no change. The cost is that decryption
comes on top of hashing: 1.07 and 1.17 times a plain restore's CPU in two runs, against a goal of 1.05. An AEAD in place of the hash could beat a plain restore; it was not built.

The key travels with a shard's file entries, not with the job's orders. A new leader with the wrong key would otherwise have nodes decrypt garbage and call the backup damaged.

## What each change gained

| Change | Before | After |
|---|---|---|
| Reading 32 files' lists ahead; the copy phase of `layers/backup` at a quarter | 18 s | 3.6 s |
| Room for several bundles in a copy's uploads; CPU-s/GB of a full point of small files, which had taken 50 s | 31 | 21 |
| Reading files back past the block cache, skipping the keys that the overlay hides; one node's read-back | 0.80 CPU-s | 0.30 |

The last took a six-point restore from 1.74 to 1.51 times a plain one's CPU. With 100 points it was 1.72 before and 1.74 after, so that ratio is too noisy to show the gain.
Folding on each of three replicas is now the largest extra, at 0.6 of a node's 2.15 CPU-s. Storing untouched files as they are costs 8.3 to 8.8 CPU-s/GB, against a goal of 3: each is still scanned for its totals and hashes.

## Wrong guesses

The seeded tests passed while an independent test found twelve faults in this work, and a thirteenth by reading. These taught rules:

- **A failed job may delete its own folder unless its root names it.** Later points name that folder too, after the job's own point is pruned. A cluster that came back
  destroyed the only kept point. Now only a prune deletes.
- **A late point can be dated after the newest.** That made stale data the newest, and a prune then deleted the fresh point. Times are never adjusted; a backup waits for its clock instead.
- **Any cluster may add the next point.** One from a new, empty cluster would displace the real ones. It now has to have restored them.
- **A file appears once in a backup.** After a restore beside the live tables, two tables share it, and every later backup stalled.
- **The loader's tests cover damage to a point.** They gave it the job's order themselves. The real order lacked the point's id, so damage looked like an unreachable store.
- **A prune may drop a hold once its job's point exists.** The race test then pruned a point before its backup had read it back.

[A point every minute](a-point-every-minute.md) and [the CPU of backups](cpu-of-backups-and-points.md) continue this.
