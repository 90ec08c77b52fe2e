# Serving clients: hidden tables, fences and unknown outcomes

The options below were weighed by argument and checked by tests. Only what is given with a figure was measured.

## How a node knows that a table is ready

A sealed shard runs before its tables are reported, and a shared shard may hold a table that never is. So having the
key says nothing about whether a client may see it (P2).

| Option | Why not, or why |
|---|---|
| Trust the client library to ask the catalog first | grpcurl does not. P2 says that nodes enforce it. |
| Push the ready tables to nodes | The report and the push are two events. Between them a node says "being restored" after the report, which P2 forbids. It also costs every node memory for every table. |
| Commit "published" in each shard's log | One more Raft round for each shard on the restore's path, and a table over many shards would appear piece by piece. |
| **Ask the catalog, and remember only "ready"** | Chosen. The report stays one record, and a table in use costs one call on each node, ever. |

Three details carry the promise.

- Concurrent look-ups of one name are not merged. A request that joined a call begun before the report would inherit its
  "being restored", after the report.
- Any failure that is not the catalog's own verdict becomes "unavailable".
- A shard that was rebuilt under a new id covers the same keys as its abandoned twin, which may hold anything. A node
  serves a table only once its orders have reached the table's `min_revision`, and only from a replica that those orders
  name. Deleting the twin takes a sync, so the check is made on each request and does not wait for the deletion.

The cache holds 65,536 names, least recently used out first.

## Drops and renames

A remembered name goes stale. Leases on names would make safety depend on clocks, and telling every node would make a
drop wait for the ones that are down. Instead the catalog has each of the table's shards commit a fence before the name
changes. Requests carry the version under which the name was looked up, and are checked against the fences when they
are read or applied. A refusal makes the node forget the name and ask again.

Fences last for ever, since a paused node may wake at any time. They are stored as runs of table ids: 5,000 dropped
neighbours make a state of under 40 bytes (`TestDroppedTablesStayCompact`).

Three cases needed more than that:

- **The shard is gone.** When a dropped table's shards are deleted, nothing is left to refuse the old id. A node that
  leads the name's next table would answer "wrong node" for ever. So that answer also starts a background look-up. It does
  not forget the name, or one misrouted request would stop a table from serving while the catalog is down.
- **The node follows the old shard and leads the new one.** It would answer "not the leader" for ever. Fences only rise,
  so a follower's are checked before leadership is.
- **A merge covers the gap that a deleted shard left.** The old id would then read as an empty table. The merge
  tombstones every id in the gap.

## Reads beside a split, merge or drop

A read waits for ReadIndex, and then checks span, fences and freeze and reads the pairs under one read lock. Orders and
snapshots take that lock exclusively, and change the state and the engine's lease together. Checking before ReadIndex
is not enough: a drop in between would turn into "no such key", and a split into a short page. Writes take no exclusive
lock, so reads never wait for them.

## Writes whose outcome is unknown

Repeating a write that may still commit breaks linearizability: the first copy can land after another client's write.
Request ids would make repeats safe, but need a table of them in every shard that splits, merges and expires without
clocks. We chose precise errors instead. Everything before the proposal, and every refusal at apply time, is certain,
and the router retries it. Only a proposal that entered a log and was then lost from sight is `OUTCOME_UNKNOWN`, which
goes to the caller.

A request that is not `direct` always goes through the router, even when this node leads the shard. That costs one
loopback call in one request out of N, and leaves a single path to test.

## Checksums at one log position

After a crash, a replica applies its log again over data that may be newer. If it summed at a replayed mark, `verify`
would report a false mismatch. So each replica first says that it is watching for a random mark, and only then is the
mark proposed: a watched mark is always applied for the first time. Marks that nobody watches cost nothing.

## Many replicas on one node

Each shard is reconciled on a goroutine of its own, which exists only while there is work. A pool of workers would bound
how many replicas can wait for the same sync. Reports wait 2 ms to gather, and go out 256 to a message.

One run with 6,000 one-table shards on three nodes, so 6,000 replicas on each, on a busy 32-core machine: the restore took
4.3 s, and a node used 245 to 280 MB. After kill -9 of every process, the node whose log we read had reopened its replicas in 0.33 s, and all shards
were healthy 3.6 s after `up` began.
