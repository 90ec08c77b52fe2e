# Which nodes may join a forced recovery

**Problem.** `recover --catalog --force` goes on from a copy that may lack changes. A node that has acted on one holds replicas, bounds or tables
that the new catalog would delete or overrule. It must be refused, whenever it returns, and the others must be able to go on without it.

## What counts as having acted

| Option | Why not, or why |
|---|---|
| Sync each batch's revision before following it | A sync on the path of every order, at a disk that a restore keeps busy. A frozen disk would end the session that reports it. And it misses a follower that has no session, but stores writes to a table which the copy lacks |
| Also read the stopped replicas' states and logs for later gens | Still misses those writes: they carry no gen |
| **Send the revision with all data between hosts, and write it ahead of a replica's next write** | Kept. No sync of its own, one atomic load for each write, and nothing to enumerate |

The result is the disk's *basis*. A revision that a node has only heard of leaves no trace, so an idle node joins even if its orders were later than the copy.
The price is that one node which is ahead takes with it every node that then stores anything from it, related or not. That errs towards keeping data.

## Joining

The hello can be out of date by the time the first orders arrive, since the node still stores what its old peers send. So the node stops its replicas, checks its
basis again, stores the new lineage and starts a new run. That also drops every cached name and route. A lineage is thereby fixed for a run, and can be checked once for each
connection. Checking it in each of the six protocols between nodes was the first plan.

A refused node must stop serving, but an old catalog must not be able to stop a node that has moved on. Ids leap with the time of a recovery, so the catalog
dismisses only nodes whose basis is below its own leap. A wrong clock there changes only whether a refused node restarts.

## Backups

A sweep already spares objects that a root names. But if the former coordinators still run, they can write the root just after that check. So a forced
recovery fails the backups that were at work, and leaves their objects.

## Getting a refused node's data out

`export --from-disk` replays whole logs, and not only their committed part. A follower learns of a commit after the client does, so stopping at its commit index
would drop the last acknowledged write. Nodes store no table names. Sending them with the orders would cost a write on three nodes for each table, so the export takes them from a keeper's
copy or from a file. On a busy machine, two million pairs in 10,001 tables took 2.9 s from two folders and 5.0 s from the running cluster, with the same 296 MB of output.

## Catalogs that an earlier release rebuilt

The third release corrected a rebuilt catalog from the nodes' copies, and that code is gone. Orders from a catalog that is still wrong would delete the tables that it lacks, so the upgrade is refused.
Disks of that release have no basis. Their hellos list their replicas instead, which also catches a node that stayed away until after the upgrade.

The first version refused correctly, and left no way out: with the real binaries, the third release would not open the folders again. Every internal call marked the callee's folder with the new format.
A folder is now marked when it first stores something new, and the leader checks before it writes.

The advice was then wrong: "upgrade once `status` lists no problem". The third release's `status` lists none while it still surveys, so an operator who followed it was refused again, in both of two tries.
Its `shards` does show the survey, and the advice now names that.

## What no design can do

Nodes that reach neither the new catalog nor a client of it go on serving their old clients. They stop at the first hello or later signed name.
