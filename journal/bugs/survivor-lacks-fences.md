# After `recover --shard`, a dropped or renamed table was served again

**Found by** an independent test of the operator's tools.

**How it showed.** A node was cut off while a table was dropped and created again, and then became its shard's last copy. It served the old table under the new one's name.
Writes that it acknowledged went into the dropped table, and were gone after a restart. The dropped pairs also stayed on disk for good.

**Cause.** Nodes cache names, which is safe only because shards are fenced. The catalog forgets a fence once a majority has it, and the survivor was not of that majority.

**Fix.** The salvage order carries every fence that the tables imply: each table's version, and a tombstone for each id that has no table and never will. A fence can now cover a run of ids.
The survivor serves nothing until it has applied that order. Emptying its cache would not do, as copies made from it would lack the fences too.

**Test.** `TestASurvivorGetsTheFencesThatItMissed`.

**Cost.** One more commit before the shard serves. A node of an earlier release fences only the first id of a run, so finish an upgrade before recovering.
