# A restore did not notice a lost list of revocations

**Found by** a developer, by reading.

**How it showed.** With the newest list deleted, a restore took the one before, or none, and said nothing. Revoked credentials then worked again.

**Cause.** Nothing in a backup said that there should be a list.

**Fix.** The root counts the names that the list must have. A restore that finds fewer warns, as it does of an unreadable list.

**Rejected.** The list's number: each copy numbers its own. A spare object: a copy by another program that leaves the folder out loses both. Refusing the restore: the data matters more, and names can be revoked again.

**Cost.** The fourth release cannot read such a root, so it waits for `upgrade finish`. A cluster with revocations reads the list once more for each backup.

**Test.** `TestARestoreNoticesALostListOfRevocations`.
