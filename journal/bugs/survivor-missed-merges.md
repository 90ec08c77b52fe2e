# `recover --shard` refused, or hung on, a last copy that had missed merges

**Found by** reading, and then three times by an independent test of repair on real processes. A full disk stopped one replica while its neighbours were frozen and merged.

**How it showed.** The node had every key. If its copy had missed two merges, or one merge and the catalog had been rebuilt, `status` said that no whole copy was left and
advised dropping the tables. If it had missed a merge and then a split, the command never returned.

**Cause.** A missed merge was made good as part of the record's one order. So only one could be, only if the order had no split or merge of its own, only for a confirmed
record, and only if the copy ended before its record.

**Fix.** Before it reports as leader, a survivor absorbs each frozen neighbour that has no record, one order each, at gens that the lost replicas have already passed.
What is left is a copy that has missed only splits, which was handled. The four conditions are gone.

Reading the old rule showed that it took any gap before a frozen neighbour for dropped tables. The gap could be a neighbour that the node had lost. Nodes now report the gaps, and
a copy with a table in one is not whole.

**Cost.** None.

**Tests.** `internal/node/survivor_test.go`, `TestACopyWithAGapInATableIsNotWhole`. Merges now wait for a lagging member, which keeps the three scripts from setting the fault up; they
passed on a build without that wait.
