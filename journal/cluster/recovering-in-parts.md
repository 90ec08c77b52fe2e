# Recovering a shard whose parts are on different nodes

**The problem.** An independent test rolled six nodes back to before a merge, and to before the moves that prepared it. Every key had three sound copies, but no node had both halves, so `recover --shard` refused.

| Option | Verdict |
|---|---|
| Send one half to the other's node, and join them there | It was first thought to be the only way. It needs a transfer outside any Raft group, with its own crashes, limits and full disks |
| Advise an export, a drop and a restore | What there was. The tables are down meanwhile, with all their sound shards |
| **Undo the merge in the catalog** | Chosen. No data moves, and nodes need no new code |

**How.** The leader covers the shard's tables from left to right: with the best member's own keys, and then with the latest kept copy at each next key.
One command ends the record where the first part ends, and makes a new shard of each other part. Each goes on from its copy as after any recovery. The balancer may merge them again.

A gap between parts must hold no table. A drop or rename that is under way waits only for the first part, since the others serve nothing until they have every fence.

**Two gaps that an independent test found.** At first any whole copy won, so a stale node that had both halves undid writes that others kept. And a single part was refused, although the rest of the shard had no tables left.
Parts now win if one is later and none is earlier, and one may be enough.

**Cost.** Two fields of a log command, from cluster version 5. The parts may be of different moments, so a batch that spanned them can be half there; the shard has lost writes in any case.

**Not covered.** A shard that is in the middle of another split or merge, or whose first keys no node has. Its note still advises the export.

**Tests.** `TestAMissedMergeOfShardsOnDifferentNodesIsRecovered` on real processes; `TestAMergeOfShardsOnDifferentNodesCanBeMadeUp`, which was marked; `TestAShardIsNotRecoveredFromPartsThatLeaveKeysOut`; `TestPartsAreUsedUnlessAWholeCopyIsAsLate`; `TestOnePartWithAllTheTablesIsEnough`.
