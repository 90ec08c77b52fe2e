# Where the time goes, on real machines

## Questions, written before the runs

1. **1,008 nodes with 1.1 million shards.** At 47955238 a zone's loss failed nearly every request, and the cluster did not return from a restart. Ninety nodes on one machine now pass both.
   But they cannot show 1,500 connections a node, or a leader with a thousand sessions. Do the budgets and sleeping shards hold at that size, and what does the restore wait for?
2. **The whole 36 TB on 150 machines.** One machine cannot hash 108 TB in an afternoon. How far is the restore from what these machines can do, what do they do meanwhile, and why are the last ones last?
