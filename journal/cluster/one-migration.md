# One migration instead of guesses about earlier releases

## The problem

The fifth release ran live beside the fourth, whose catalog recorded neither recoveries nor the orders that shards had carried out. It guessed both: from
a shard's members ([recoveries](../bugs/recovery-forgotten-in-an-old-checkpoint.md)), from a copy's bounds (merges), and from the gens of a table's shards ([renames](../bugs/gaps-in-the-guard-against-old-disks.md)).
Three rounds of independent tests each found a gap, and five were still open. One was reproduced on real processes: [a snapshot erased the only copy of a write](../bugs/snapshot-erases-a-merged-copy.md).
Version 4 also cost 35 comparisons of versions, and a checkpoint that was written twice.

## The rule

Live clusters run only at version 5 or later. Anything older is migrated in a full stop, by `coordinator/migration.go`:

1. The leader gives no node a session until every listed disk has called or been removed. Each marks its folder with format 5.
2. One command, repeated for each 512 shards, notes the migration's revision and orders every published shard's fences again. So every sound member gets a later gen.
3. A node saves any copy that it had at the migration, and that has no later gen, before it goes.
4. An unmarked folder is refused from then on.

A catalog that the fifth release took to version 5 from an older checkpoint gets the same command after the next `upgrade finish`, two steps a second. Until then that checkpoint's revision stands in for the migration's.

## Options

These were weighed by reasoning; only the chosen ones were built.

| Option | Verdict |
|---|---|
| Add a guess for each gap | Each earlier one had left another |
| Set `recovered_gen` on every shard | A copy of a dropped table has no shard, and a split half starts afresh. One revision for the cluster covers both, and the fifth release already passes it on in orders and loans |
| Order all fences, tombstones too | It deletes the pairs of ids that have no table, unsaved. A forced recovery of a third-release catalog can leave such pairs. Names from before the migration are looked up again instead |
| One command for all shards | It holds the lock for every shard, and in service wakes them all at once |
| Migrate every cluster at version 6 | Every cluster would pay a commit in each shard, and the shards of a restore under way would count as old for good. It would also come too late for [a copy from a second history](../bugs/inherited-copy-goes-unsaved.md), which may go before `upgrade finish` |
| Count an empty disk under a listed name as present | An unmounted volume would make the real folder miss the migration. It takes `recover --gone` |
| Tell old folders by their hello alone | A node that stops just after `upgrade finish` has heard no term either. The folder's format decides, and a term excuses a lost mark |

## Wrong guesses

- **That a gen below the migration's shows an old copy.** A restored shard has gen zero until its first order, so every later restore would have been saved. The node also notes its highest replica id. The catalog's would not do, since another history's ids may be higher.
- **That a new folder can be marked when it is opened.** The third release must still open the emptied coordinators of a rebuild that it has not finished.
- **That clients should refuse the fourth release's servers.** It would have saved four lines, and stopped applications that upgrade their library first.

## What it removed

Four guesses, the checkpoint's appendix writer, all live checks for version 5, and the refusal of `recover --gone` without terms: the migration's leader has a term from its first change.
The checks that old logs need to replay exactly stay, as do the reader of the appendix and the comparison of a replica's end with its record, which is no guess.

## Cost

A node that lags at the migration saves its copy before its first snapshot. The shards of a restore that is under way get no order, so a node that is replaced while away saves those too.
A cluster of which all nodes go back to snapshots from before the migration must be rebuilt from `export --from-disk`.
