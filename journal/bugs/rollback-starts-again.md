# A rollback compared everything again under a new leader

**Found by** an independent test.

**How it showed.** After a restart of the leading coordinator, a rollback fell from 65% to 0%, and downloaded everything again.

**Cause.** What it had compared was only in the leader's memory, and each attempt began a new patch.

**Fix and cost.** The catalog records ranges once their writes are staged: see [the design](../restore/resuming-a-rollback.md).

**Tests.** `test/whole/rollback_progress_test.go`.
