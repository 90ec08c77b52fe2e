# An independent test of reads, writes and batches

A tester who wrote none of this code read the write buffer, late replicas, conditions and batches, and then ran real processes on four busy cores for half an hour.

## Findings

**A committed group could hide a later large write.** A lease counted as drained just before its group left the write buffer. A batch of over 1 MiB, which
bypasses the buffer, could reach the database in that gap while readers still laid the older writes over it. A delete looks its key up first, so it could be skipped for good.
Reading found it. A 15 s stress of the engine alternated small and large batches beside 16 readers:

| | Rounds | Reads of part of a batch | Stale gets | Lost deletes |
|---|---|---|---|---|
| Before | 319 | 55 | 3 | 5 |
| With both steps under the buffer's lock | 458 | 0 | 0 | 0 |

One 25 s run of a cluster without the fix did not show it. The existing test has one reader; several that queue for the lock widen the gap.

**Scans and multi-gets copied the buffer.** With 3.5 MB waiting behind an attach, reading two keys took 11 to 12 ms and allocated 8.7 MB, against 4 to 5 µs with
an empty buffer. The copy held the lock that every write of the node needs. Each group is now a copy-on-write B-tree, which a reader clones in constant time and merges with the database's iterator.

## Promises and checks

Ten clients read and advanced 40 key groups. Each batch had a condition, put or deleted six keys of up to 1.1 MB as its id dictated, and added a log key for its version.
The log keys name every version's winner afterwards. Two bulk writers filled and emptied their tables, so that shards split and merged.

| Promise | Check |
|---|---|
| One condition wins, and an acknowledged write stays | Each acknowledged batch is its version's winner |
| A refused batch changes nothing | None is a winner, also with deadlines of under 3 ms |
| Reads and failed conditions are linearizable | No read is older than a version seen before it began; each loser's rival had begun |
| No read, crash or backup finds part of a batch | Multi-gets, single pages, restored backups and points, and `export --from-disk` match one batch exactly |
| A group stays in one shard | No shard of the table or its restored copies begins inside one |
| A writer keeps a key's writes in order, and lists those that fail | A model of every key, read after each flush |
| Tables that open early are exact, and get three copies | The restored keys, the job's end, and `verify` |

## Runs

| Runs | What | Result |
|---|---|---|
| 19 of 45 s | That workload on 3 to 5 nodes with `--ready-copies` 1 and 2. The job was paused between its passes, then resumed or cancelled. Power cuts of one node, two or everything, a wiped disk, pauses, partitions, slow and frozen disks; drops, backups and an added node. Eleven held late replicas back with a low `repair limit` | Passed |
| 6 | `export --from-disk` after power cuts; then two disks wiped under load and `recover --shard` | Passed, and no acknowledged version was lost |
| 12 | `lab chaos --trial 'between passes'`, seeds 771000 to 771011: each strike with each setting | Passed |
| 4 | `lab chaos` with kills, power cuts and slow syncs, after memtables grew and logs were trimmed sooner. Five of the 25 runs above had that code too | Passed |
| 1 | Requests at and past their limits, forwarding, empty values, a counter across `restore --replace`, `load` through a power cut, and batches on full disks | Passed |

A replica was late as 129 of the workload's 252 faults began; two runs had none. Two mistakes of the checker were mended, and those runs repeated: it took export's marks
for wrong lines, and it went on calling `recover` when nothing was left to recover.

Left to `lab chaos`: drains, rolled-back disks and store outages. Not run: bulk writes forwarded by a node under faults, limited credentials, mixed releases, processes built with
the race detector, real power cuts, hours of writes, and large clusters.

## Replaced tests

- **The history checkers** judge histories without conditions as before. A failed condition may use up only a write that had begun, and each only once. With the leader's
  check of writes in flight removed, `lab chaos` failed P7, and the workload above failed too.
- **The starvation test's** replacement is stricter about which writes a condition survives. It does not show that a request passes that function to the leader, and neither did the old one.
- **The dense scenarios' store, the replay's slices and the cache's test** are as strict. The commit that moved the store changes no goal or timeout, the slice takes no draw from a seed's stream, and the cache's three old cases remain.
