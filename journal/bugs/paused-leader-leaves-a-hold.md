# A paused leader left a hold that nothing released

**Found by** an independent test of repositories.

**How it showed.** After the job had ended, prunes still kept that hold's points.

**Cause.** The former leader stored the hold after its successor had released that attempt.

**Fix.** A new leader marks the attempt that it inherits. A later copy does the same for a killed copy's hold on a point. [Late requests](../restore/late-requests.md) has the design.

**Cost.** One empty object for each failover during a backup.

**Tests.** `TestAFormerLeadersLateHoldKeepsNothing`, `TestOnlyANewLeaderMarksABackupsRequestsAsLate`, `TestACopyEndsTheHoldsOfOneThatWasKilled`.
