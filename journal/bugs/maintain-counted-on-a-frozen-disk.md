# `node maintain` counted on a member whose disk had just frozen

**Found by** an independent test of the operator's tools. The last release has it too.

**How it showed.** 16 s after one node's disk froze, another was called safe to stop. Stopping it took the table down. No data was lost.

**Cause.** A node reports its disk as frozen only after 20 to 25 s, since that starts repairs. Until then its replicas counted as caught up.

**Fix.** A node also reports that its test write is waiting. `node maintain` then counts on it neither as a member nor as a witness. Nothing else uses the report.

**Test.** `TestMaintenanceDoesNotCountOnADiskThatHasStoppedAnswering` in `simulation`.

**Cost.** One new field in a node's report. The disk is tested every 5 s, so a freeze can still go unseen for about 7 s.
