# New tables in a standing backup's points

## The problem

[Points from changed keys](points-from-keys.md) left one way for a point to take an hour: a table that its parent lacked under that id.

- The runbook restores a damaged table under a prefix, beside the standing backup. The next point stored it again, although the repository had all its files. With 50 MB at 2 MB/s, no table had a point for 27 s.
- After a promotion, or a restore and a take-over, every table is new. The first point compared every shard, which takes 69 minutes at 36 TB, just when the cluster has no recent backup.
- A rename compared the whole table.

## One rule

A new table *begins with* the best entries that the repository has for it, and has a *base*: the moment since which replicas must know the written keys. With both, its shards are stored from their keys like any others. With entries alone, they are compared.

The entries of a restored table are those of its own point, not of the parent. The parent lacks the table if somebody dropped it, or if a partial point came between. The attempt holds that point too.

## Knowing the keys since a table opened

| Option | Verdict |
|---|---|
| A cut of the hidden tables, just before a promotion | It needs no new proof. But it puts seconds on the outage with 148,000 shards, needs every leader, and does not fit a restore, whose tables open one by one |
| A flag in the shard's state, cleared by the first write | A log is replayed over newer data, so after a restart the flag can be set beside data that has later writes |
| A view from the moment of loading | Every restore would pay for 3,000 views a node, though most take no write before a point |
| **A baseline that takes its view at the first write that is no patch** | It costs nothing until then, and a follower that lags behind the last patch needs no special care |

A replica may have such a baseline only if it knows that no client has written before. A freshly loaded one does. A standby's replicas restart, move and split over months, so the promotion asks each node once, and confirms after the answer that the tables are still hidden. Without that second step, a delayed request could begin a baseline after clients' writes, and the point would silently lack them.

Each view keeps the memtables of its moment, and these are taken at different moments. So baselines are also closed if those take an eighth of the memory, and after an hour, since a cluster may never back up.

## Slices with other bounds

The new cluster's shards do not end where the source's did, and a table's slices must have equal ranges or none in common.

| Option | Verdict |
|---|---|
| Compare those shards | At the target, that is all of them |
| Store each shard's share of the old slices as one new slice | It writes the least manifest, but is a third way to store a shard |
| **Fold them at once, each shard taking its own keys** | It reads the store, and no file on the node. The first point writes all file entries anew, as a comparison would |

A shard that ends within a file is still compared, with its neighbour. A restore plans none, but a standby gets a few, as it splits shards or its source rewrites files.

## A large table that the repository lacks

| Option | Verdict |
|---|---|
| A point of its own for that table | It would be the repository's newest, and lack all the others |
| A share of its shards in each point, under a hidden entry | It outlasts a leader. But every reader, prune and copy would have to know such entries |
| **The copy outlives its point** | The point leaves the table out, as if it were still being restored. Its cut and holds stay until a later point has taken the entries. No format changes, and the time decides, not a guess at the size |

A new leader begins such a copy again, as it would have begun the point again.

A first draft left out any new table that was late. A small or renamed one is late only because of a fault, and leaving it out makes `restore` refuse the newest point. So it takes 8 MiB still to copy, and a renamed table is waited for.

## What an independent test found

- A restore failed on rotten files and was finished from a copy. The next point then named those same files, since the two roots had one digest. A point is now borrowed only if the job read it from this URL alone.
- `backups history` skipped the points between two that named the same objects for a table, and so missed a change that a restore had undone. It now needs the same table at both ends.
- A late table shared its only shard with an old one, so the point copied it all the same. New and old tables now have separate pieces.

## Results

In the runbook's case, points are at most 1 s apart and add under 1 MB, where they added 54. `test/whole/newtables_test.go` has the rest: no shard is compared after a promotion, a take-over, a restore under a prefix or a rename.

Not built: a baseline that outlasts a split or merge.
