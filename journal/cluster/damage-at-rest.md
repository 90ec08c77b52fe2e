# Finding and repairing damage that nobody reads

## The problem

Only leaders serve reads, so nothing ever read a follower's files. With four bytes overwritten in the packs of both followers,
a cluster ran for two minutes and noticed nothing; emptying the leader's disk then lost the table. And when two disks of a shard
were lost, the third copy was whole, but the only remedy on offer was to drop the table.

## What to read

| Option | Finds | Why not, or why |
|---|---|---|
| Sum each replica through Pebble's iterator, as `verify` does | Damage in the data blocks of live pairs | Answers from the block cache hide damage, and the scan evicts what clients use. Skips filters and shadowed blocks, which a compaction later trips over. Pins old files for as long as a shard takes |
| The same at one log position, compared across replicas | Also replicas that differ because of a bug | Wakes every idle Raft group and needs all three members. Left to `verify` |
| Check each file's blocks against their checksums | Damage in any block of a table file | Chosen. It needs no other process, no cache and no lock, and file numbers only rise, so one number is enough to resume a pass |

The position is stored because a pass over 720 GB at 10 MB/s takes 20 hours: a node that restarts daily would otherwise never
check its newest files.

## What to do with a damaged replica

A replica that met damage used to break for good: it fell silent and was replaced. Put together with a background check, that rule
makes things worse. In the case above both followers find their damage within a second, both fall silent, and a shard that was
serving correctly has lost its majority.

Damage in the data says nothing about the Raft log, which is in another database, so the replica's vote is as good as before.
It now only reports itself unreadable. The coordinator moves the leadership to a sound replica, and replaces unreadable ones one
at a time, each only while all the other members run. Reads by clients and compactions report damage the same way, so there is one rule.

The cost: a damaged leader is now moved by the coordinator, where before it failed over by itself. While no coordinator leads, reads
of its damaged blocks fail as unavailable. Handing over locally was considered, but the new leader would hand straight back to the one
that the record prefers.

## Rebuilding from the last copy

| Option | Why not, or why |
|---|---|
| Found a new shard on the survivor's data | Safe against old members, but needs a second way to found a group, a hand-over of the lease between shard ids, and new rules for pending fences and splits |
| Make the survivor its group's only member, and choose two joiners in the same command | Repeats the placement rules, and needs three live nodes before anything can be read |
| The same, but leave two abandoned places for ordinary repair to fill | Chosen. It works with one live node, and zones and disk space are repair's business as always |

Three things keep it from making two groups. The other members leave the record in the same catalog write, so their nodes delete
them. The order names the run of the survivor's process, because a later run might have a rolled-back disk and would otherwise
force itself again beside the members that it had since added. And a survivor whose keys end elsewhere than the record says is
refused: it has missed a split, and would serve keys that belong to another shard.

A survivor that lags may also have missed the fence of a dropped table. It then keeps that table's pairs, which no name leads to.
