# Patches through the shards' logs

## The problem

[The first standby](standby.md) loaded every changed table again. Under 30,000 scattered writes a second, every large table changes in every point,
so it would have loaded 36 TB a minute. A point must cost only its keys. It touches nearly all of 148,000 shards, so no step may cost the coordinators anything for each:
a fence through the catalog takes them 0.3 ms a shard, or 44 s a point.

## Keeping a late write out

A patch's write can be delayed, and repeated by another node. It must never land after the next point's, or after a client's.

| Option | Cost for each shard and point | Verdict |
|---|---|---|
| Fence the patched shards through the catalog once all have finished | An order, a log entry and two syncs | Right, but 44 s a point |
| Write only if the old value has the hash that the point gives | A read | Wrong: a client can put the old value back |
| Take a read index, ask the catalog whether the patch is still open, and propose under that premise | A second round of Raft messages, and 22,500 confirmed reads a point | Right. Not built, as it doubles the messages |
| Rely on the catalog revision that travels with all data between nodes | None | Probably right, but the argument runs through four packages |
| **Each write raises its table's fence to its own version** | None beyond the write | Chosen |

A patch's version is the catalog's revision when it was begun, and tables open at a later one. A late write is refused wherever anything later has been written.
Everywhere else the shard is exactly at that patch's point, so it changes nothing. Closing a point is one catalog record, and opening needs no fence at all.

A shard's state was stored only behind a barrier: a flush of the data, and a synced write. One for each patch write would have been 3,000 flushes a node and point.
So the raise is a lazy effect, which goes to the disk with the next applied index. It must not go earlier: a replay would then refuse writes that the data lacks.

The leader marks the entry that raises a fence, so that the fifth release's replicas never meet the rule. It goes by its folder's format, and not by the cluster version in use.
That version is forgotten in a restart, and a client's write without the mark would have left the shard open to a late patch.

## Where the changes wait

A committed point must be finished without the store.

| Option | Verdict |
|---|---|
| In a hidden table, with replication and repair for free | 211 MB a point through three logs and compactions, and it would have to be split over all nodes first |
| In the shards' own logs, as a first phase | A split would have to divide what is staged |
| On the coordinators | The simplest, but one link would carry every point twice |
| A file for each shard, written by its leader | Each leader needs a slice of each of the source's segments: 148,000 requests, or 32 GB if it reads them whole |
| **A file for each run of slices in the store, on any two nodes** | Each segment is downloaded once. Its node then writes it as a client would, so splits, merges and moves need no rule |

The price is that each node talks to every other once a point. Any design must shuffle, since the two clusters place their shards differently.
The coordinator still looks up a route for each range, in memory.

What a comparison finds goes through the coordinator to a node's file. Staging it on the comparing node would have needed a file for each shard, or a rule for the parts that a failed
node had not yet made durable. It is at most a tenth of a table, and the comparison takes far longer.

## Matching tables

The first standby matched tables by a digest of their file entries, which took the whole manifest for each point. Tables now match by their ids in the source, and a match proves nothing:
the changes come from the chain of points, or from a comparison, and must lead to the point's totals before the commit. If they do not, the whole table is compared.

## The rolling read-back

The manifest has totals for every range, but finding those of one range reads the slice pages of an hour. The read-back uses only tables' totals. A table that takes many points
keeps a partial sum in the catalog, to which each patch adds what it changes below the cursor. A wrong sum is thus traced only to a table, which is then compared whole.

## Failing back

The first idea was to take the old cluster's tables to be at its last point, and so apply only the listed changes. That is wrong: a write that was under way at the freeze is never
acknowledged, but may be applied after the last point. So a failback always compares. That reads one copy while the other cluster serves, and downloads little, because of the hash lists.

The first version took a successful backup under the freeze, or a comparison with the last point's manifest, as proof that the writes were saved. An independent test lost the store, or that point's objects,
which is just when a standby is promoted with `--now`. The failback then deleted the only copy. Reading all of the backup would download 36 TB, so the nodes read what it does not share with the newest point.

Unsaved writes are looked for after the tables are closed. A check before that would need a freeze of the whole cluster, also for a standby of a few tables.
