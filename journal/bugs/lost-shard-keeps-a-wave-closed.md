# One unavailable shard kept all the tables of a rollback's wave closed

**Found by** an independent test.

**How it showed.** Two nodes of one shard were paused just after a switch of nine tables was committed. The seven tables whose shards all
served stayed closed too, and `job cancel --discard` called all nine partly changed.

**Cause.** A switch opened only as a whole. Its files also mix tables, and a node writes a file in order, so one refused batch held up the rest.

**Fix.** A switch is written in passes (`rewind_write.go`). When a group waits for a shard or a holder, the pass ends, and the next is for the
other groups alone. Nodes already skip the tables for which the leader gives no route, so they need no change. The new step `open_groups`,
from cluster version 7, opens those groups and leaves the switch with the rest.

The other ways were worse. A file for each group costs thousands of syncs. Opening the groups whose files are wholly written does
nothing for small tables, which share one file. A switch for each group makes a rollback of many tenants slow.

**Cost.** None unless a group is held up. The others then open about 2 s after that shows. A new leader does not know which files a group has,
so it needs a holder of each, and counts the switch's writes only at its end. Later waves still wait, with their tables open.

**Tests.** `TestARollbackOpensTheTablesWhoseShardsServe`, `TestADiscardNamesOnlyTheTablesThatWereLeftClosed`.
