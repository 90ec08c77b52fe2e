# A repair doubled a shard up just as a merge made room

- **Found by** seed 2294 of the simulation's `TestSteadyChangesThroughFaults`.
- **How it showed.** A lost replica was replaced in a zone that already had one, although a node in the free zone was within the bound on replicas once the move was applied.
- **Cause.** Repair judged which nodes were at that bound by the counts from before its batch of commands. An earlier command of the same batch ended a merge, which freed a place on that node.
- **Fix.** `Round.Follow` counts the splits and merges that the batch ends before repair chooses.
- **Cost.** One pass over the batch's commands.
- **Test.** The seed now always runs, and fails without the fix.
