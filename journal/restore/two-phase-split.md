# Two-phase splitting

## Problem

A restore of 64,000 tables and 140,000 shards must put all of them in the catalog before any data moves. As one write that
is tens of megabytes, and at a million tables it cannot be a Raft entry at all. As many writes it can be cut off at any
point, and two jobs can interleave their claims to one name. CockroachDB hit the first (a 110 MB job record at 100,000
tables, against a 64 MiB limit), and TiDB's BR the second kind (a resumed split failing on a key that was already a boundary).

## What other systems do

| System | Coarse phase | Fine phase |
|---|---|---|
| TiDB BR | Splits at every 128th key and scatters | Splits at every key and scatters again. One published log has 8,633 keys in 29 s |
| CockroachDB | Splits off chunks and scatters them; since 2026, first 16 splits per node | Splits inside each chunk, which inherit its placement |

For both, the point of two phases is parallelism: a split is a Raft command in the parent shard, so one parent is a serial
bottleneck, and the coarse pass makes many parents.

## What we do

A restored shard has no parent: it is a catalog record, born on its final nodes. So parallelism is not our problem, and the
two phases serve atomicity and size instead.

- **Coarse.** `OpenJob` is one small write. It reserves the ids and pins the root's digest, the request, the planner's
  version and the node count that the split was made for.
- **Fine.** `AddTables`, then `AddShards`, in batches of at most 4,096 records. Each names its position, and the catalog
  refuses one that does not start where the last ended, or whose keys leave a gap. A new leader reads the manifest again,
  gets the same split, places only the shards that are missing, and carries on.

Nodes get the shards' records as they are written, but no order for the job until the last batch.

## Options for claiming names

| Option | Verdict |
|---|---|
| Check each batch, and fail the job on a clash | A refusal must change nothing, and this leaves half a job to undo |
| Put all names, or a filter of them, in the coarse record | The record grows with the tables |
| **Check beforehand, and allow one claimant at a time** | Chosen. `OpenJob` carries the revision at which names were last claimed, and fails if that has moved. Until the job has written its tables, other claims are told to wait |

The cost is that a small job waits for a huge one's plan to be written, and that if a new leader cannot reach the store to
finish a half-written plan, `table create` and new jobs wait until it can or the job is cancelled. These were weighed by
argument; only the chosen one was built.

## Numbers

`TestBookkeepingIsLinear` counts the catalog's log at 2,000, 10,000 and 50,000 tables. Bytes per table must not rise by more
than 5% from one size to the next, no entry may pass 1 MiB, and there are two commands per shard after the plan: a seal and a
publish. The job's own record has a fixed size and is never sent again.

## Wrong guesses

- The first sketch pinned the shard size that the planner chose. That is a result, not an input: feeding it back gives
  another split. The job pins the options, and keeps the size and shard count only to notice a different result.
- The sections' bounds were meant to let a new leader plan one section alone. The whole split of 1.1 million files takes
  about 2 s, so it simply makes all of it again.
