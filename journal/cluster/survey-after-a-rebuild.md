# A rebuilt catalog learns from its shards before it gives orders

**The problem.** `recover --catalog` goes on from one coordinator, which may have missed any number of changes. The first design moved the counters on and
then ordered every shard into line with its record. That treats the older of two accounts as the true one. Seven bugs came of it; each has a `bug-` file.

**The decision.** The shards are the authority on bounds, members and fences, and the catalog only on names.

| Rule | Why |
|---|---|
| Every published shard starts unconfirmed. Its group runs with the members that it has, but takes no order and serves nobody | An order of the lost catalog may be in a log and not yet applied. Only an elected leader can tell |
| Nodes list their copies from before the rebuild, and delete one only when the catalog says that no unconfirmed shard has any of its keys | The right half of a missed split is in no record |
| A record follows the newest copy, and is confirmed by a leader's | The nodes that a record names may all have given the shard up |
| A record's members do not go back to an older copy's, and a restarted replica asks them too. If its own members cannot vouch for its list, it asks every node | The copy may be on an old disk. See bug-rebuilt-catalog-believes-an-old-disk.md |
| Nodes create no replica for an unconfirmed record | Two empty replicas under old ids could elect a third that the group has removed |
| A frozen shard is confirmed after its left neighbour | Confirming thaws it, and the neighbour may be about to absorb it |
| A table is served once all its shards are confirmed, or lost | One of them may hold its tombstone, and a write accepted before that would be lost |
| Keys with no known copy get a record that no node has | A hole could be merged across, which buries its tables. A record is lost, listed and dropped by the usual rules |
| No shard counts as lost until every node has listed its copies or been given up | `status` would advise dropping data that exists |
| A table that the survivor never heard of comes back under a made-up name | See bug-rebuilt-catalog-deletes-unknown-tables.md |
| Unreported tables get new ids and are loaded again | See bug-restore-after-rebuild.md |

**Rejected on paper.**

| Idea | Why not |
|---|---|
| Ask all the nodes once, and compute a catalog from the answers | Stored states lag their logs, so a split in flight would land after the answer. One absent node would stop every table |
| Correct a record only when its leader reports another end | A shard that has moved away has no leader on the nodes that are asked, and its copies are deleted meanwhile |

**Tests.** `TestASurvivorThatMissedEveryKindOfChange` runs real processes. A saved coordinator misses a create, drops, a rename, a split, a merge, moves onto new nodes, a seal and report,
a cancel, a whole restore and a backup's end, in a seeded order. The catalog is rebuilt from it twice; each time the test writes, restarts everything and compares every pair.
CI runs 2 seeds, `-survivor-seeds` runs more, and 16 passed. The orders in flight are in `internal/coordinator/survey_test.go`.
A script that is not kept killed every process amid writes, splits, drops and drains, and started them in a random order after the rebuild; 18 of 18 runs kept every acknowledged write.
With 236 shards on 4 nodes, all served 0.9 s after the start. Nothing larger was tried.

**Cost.** After a rebuild, tables open only once their shards have elected leaders, and 4 s later if a node is absent. A shard with too few copies in sight waits for every node
to start or be given up. Nothing changes for a cluster that is never rebuilt. Earlier releases cannot replay a catalog log that has the new commands.

**Still so.** A dropped table whose shards went with it leaves no trace, so it shows as unavailable until it is dropped again. The catalog cannot wait for a node that it has never
heard of; its note on a shard with no copy says to start any such node first. An inventory is one message, which must stay under 20 MiB.
