# First tables, rate limits and jobs side by side

All figures are from `lab bench`, with data in `/dev/shm`, on a shared 32-core machine at a load average of 60 to 380.

## Tables that are wanted first

The goal is 1.5 times the floor of those tables alone. Full scale unless it says otherwise.

| Scenario | Its floor | At first | Now |
|---|---|---|---|
| `first/largest` | 10 s | 1.20 at scale 0.2 | 1.26 |
| `first/later`, with `job first` | 10 s | 1.80 | 1.22 |
| `first/second` | 2.9 s | 2.24 | **2.14**; 1.89 to 2.02 in three runs stopped after 8 s |
| `store-bound --scale 0.3`, with `--first` for the largest table | 10 s | | **1.72, 1.73** |

### `job first` waited for one node

The scatter evened out all bytes, and the bytes of `--first`, but not those of a table that is named later. The matching now also
counts each table that can reach half the nodes. Most shards of one table on a node, in the planner's model with 30 nodes and
three seeds:

| Mean | 9.2 | 3.8 | 2.2 | 1.6 |
|---|---|---|---|---|
| Before | 16 to 17 | 7 to 9 | 6 to 9 | 4 to 5 |
| After | 10 | 4 | 3 | 2 |

The byte skew stayed within 1.002. The first version applied each swap and undid it, and tripled the scatter's time for 36 TB.
Computing the cost without changing anything adds about 0.4 CPU-s.

### What still missed

Both were taken apart later, in [first-tables.md](first-tables.md).

**A table with a floor of a few seconds.** In `even`, 2 to 3.6 s come on top of the floor, whether that is 3 s or 10. Half a second passes before the
first byte. Whole shards round a mean of 2.4 a node up to 3, which is 0.7 s. We did not take the rest apart. Cutting first tables
into a multiple of the nodes would remove the rounding, and was not built.

We suspected the opening trial of shared downloads, which fetches out of order. But `--policy direct` gave 1.98. Confining the
trial to first tables gave 1.76 to 2.13, and 1.66 and 2.04 on `store-bound`, so it was dropped.

**A store that is the limit.** Order holds within a node. Our guess, not tested, is that a node which has fetched its first
shards goes on to later ones, and takes the store from those which have not.

## Rate limits

`limit` sets 30, 15 and 37.5 MB/s in turn. From 2 s after each change the store sent 1.003, 1.000 and 0.998 of the limit, and at
scale 0.2 between 0.999 and 1.002. Under a limit the nodes shared their downloads, and read 1.01 copies.

## Eight jobs

Eight equal jobs, submitted at once:

| Scale | Last job / joint floor | Slowest / fastest, halfway | At the end |
|---|---|---|---|
| 0.2 | 1.05 | 1.38 | 1.05 |
| 0.4 | 1.06 | 1.18 | 1.03 |
| 0.4 | 1.04 | 1.23 | 1.01 |
| 0.4, a later build | 1.05 | 1.17 | 1.02 |

A job of one small table, submitted 30% of the way through another at scale 0.3, succeeded in 0.5 s beside `even` and in 1.3 s
beside `store-bound`.
