# A plan placed shards on two nodes that had just been called safe to stop

**Found by** an independent test of maintenance.

**How it showed.** While a restore of 400,001 tables wrote their names, `node maintain` called two empty nodes safe to stop. The plan then put 3 of 25 shards on both, and stopping them made a table unavailable.

**Cause.** Shards are placed before the job opens, and written only after all its tables. A maintenance or a drain that began in between was unknown to the plan, and saw none of its shards.

**Fix.** `node maintain`, `drain` and `remove` take the lock under which a plan is placed and written. So a plan either heeds them, or is in the catalog before they look.

**Cost.** Those commands wait while a plan is being written: seconds, for hundreds of thousands of tables.

**Test.** `TestMaintenanceWaitsForAPlanThatIsBeingWritten` in `test/e2e`.
