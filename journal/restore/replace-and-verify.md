# Replacing live tables, and verifying without keeping

## The problem

In a trial by an independent operator, rolling 50 tenants back took a 1 s restore and then 400 renames over 39 s, and 38 writes failed with
`no such table`. A drill had to be restored under a prefix, which took three copies of disk and half an hour of drops at 36 a second.

## Replacing

Nodes cache what a name means, so a name can move only after the old table's shards have committed a fence. Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Restore under a hidden prefix, then rename in bulk | The temporary names show in listings, waits and backups, and use up the length of a name |
| Fence with the tombstone at once if the old table is not kept | One shard that goes down leaves a group half deleted, and no cancel can undo that |
| Swap all the tables of a shard together, as they are published | One old shard that is down would stop thousands of unrelated tenants |
| Tables that hold no name; a fence at the next version; then one record for each group | Chosen. Nothing is given up before that record, so a cancel is a rename of each table to itself |

Three faults of the first version were found by reading it. A group that had waited could be swapped in while its new shards were down. A paused job went on swapping.
And every decision looked at every table that waited; now a unit is passed over until a shard in its way is ready.

These are single runs of 4 nodes and 3 coordinators on 4 cores of a heavily shared machine, with 64,000 tables and 40 writers. No put failed in any.

| Job | Seconds | Slowest put, s |
|---|---|---|
| None | | 0.02 |
| Replace 50 groups of 8 tables, keeping the old | 0.3 | 0.03 |
| Restore all under a prefix, for comparison | 5.6 | 0.44 |
| Replace all, keeping the old | 9.1 | 0.92 |
| Replace all, deleting the old | 9.7 to 10.1 | 0.99, 1.36, 1.58 |
| The same at 8 MB/s | 15.1 | 0.28 |

So replacing everything on saturated cores missed the goal of a second. One guess was that fences shared orders with earlier groups' tombstones, and they no longer do.
With that and the cheaper decisions, three runs gave 1.10, 1.15 and 1.43 s. So neither was the main cause, which has not been found.
Later, with 32 quiet cores and a pause of 10 ms in each writer, three replacements took 4.5 to 5.2 s, and the slowest puts 0.22 to 0.25 s. So a lack of processors is the likely cause.

Dropping 1,000 tables that lie apart took 0.8 to 1.4 s, or 0.57 to 0.82 s on the quiet machine, and 62,000 took 3.6 s. Each run of neighbouring tables costs each replica one durable excise.

## Verifying

A job of its own kind would have needed the loader's pacing, mirrors, proofs of damage, stealing and saved progress a second time. A restore with two late
replicas that never load would have counted three copies in every forecast. So it is a restore whose shards have one replica and are deleted at the seal.
That writes each byte to a disk once, which a pure stream would not, but it tests the path that a real restore takes, change lists included.

Verified tables leave no records, or weekly drills would grow the catalog for ever. The report has the digest and the summed checksum instead.

At a fifth of its size, the `verify-only` row took 1.018 times its floor, and read 1.001 copies from the store, in one run.

The simulation showed that the end of such a job made the balancer work towards a restore's bounds, which it does not promise. It no longer does.
