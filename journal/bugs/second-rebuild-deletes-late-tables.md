# A second rebuild deleted the tables of nodes that started late

**Found by** the author of the fix in bug-late-nodes-tables-lost.md, and shown on real processes by an independent test of that fix.

**How it showed.** A table lay only on nodes that the survivor never knew. After `recover --catalog` two shards merged across it, and the catalog was rebuilt again. The nodes then started and deleted all three copies.

**Cause.** A merge buries the ids in its gap. Only the catalog knew that some of them were unknown rather than dropped, and confirming the merged shard made all its ids known.

**Fix.** The shard stores it. Each order that a leader commits names the catalog's unknown keys, and the shard keeps those for which it has tombstones. They stay unknown when it is confirmed, whichever coordinator survived.
A survivor that missed the first rebuild may have known the table. Its keys then become unknown, the nodes search their copies again, and it comes back as `recovered-ID`.

| Rejected on paper | Why |
|---|---|
| Carry the unknown ids over in the catalog | The second survivor may have missed the first rebuild |
| Let no confirmed shard make an id known | Half-dropped tables and old copies of deleted shards would come back after any rebuild |
| A special version in the fences | Every order that repeats the tombstones would raise it |

**Cost.** A few spans in each order and shard state of a cluster that has been rebuilt. The new fields are optional.

**Tests.** `TestACopyThatComesAfterAMergeAndASecondRebuildIsKept`, `TestATableThatAnotherRebuildMergedAcrossIsNotTakenForDropped`, and `TestATableOnNodesThatTheSurvivorNeverKnewOutlastsMerges` on real processes.
