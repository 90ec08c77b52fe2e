# `node maintain` waited for a repair that the maintenance blocked

- **Found by** an independent reading of two fixes, and then shown in the simulation.
- **How it showed.** On three nodes, two copies of a shard were damaged. `node maintain` on the third waited until its own time was up, and meanwhile the shard had one sound copy.
- **Cause.** The command [waits for a second sound copy](safe-to-stop-was-not.md). Repair [deletes no voter](repair-beside-maintenance.md) beside a node under maintenance, and the maintenance begins before the wait.
- **Fix.** Repair counts on such a node while the leader's last answer about it was "do not stop yet". An answer waits for the leader's commands in flight, so no repair begins after "safe to stop".
  A new leader assumes that the node was called safe until the command asks again.
- **Rejected.** Repairing whenever the node has the only sound copy: it may have been called safe before the damage was found.
- **Cost.** Each answer may wait for one round of catalog writes. If the command is run twice for one node, the later answer counts.
- **Tests.** `TestMaintenanceDoesNotBlockTheRepairThatItWaitsFor` in `test/simulation`, and `TestRepairCountsOnAMaintainedNodeOnlyUntilItIsCalledSafe` in `internal/coordinator`.
