# The background check could not see damage under the system's cache

- **Found by** a review of the documented limits.
- **Cause.** The check read through the page cache, and each pass kept a small node's files there. Damage could gather on all three disks until a reboot showed it.
- **Fix.** On Linux the check drops each file from the cache before it reads it.
- **Rejected.** Direct reads: the second look that blames a shard would still see the cache. Dropping each 128 KiB just before its read: the system keeps large pages that lie partly outside the range.
- **Cost.** One more opening of each file in a pass. Clients' reads of a file go to the disk until they or the check have read it in again. Neither was measured.
- **Not changed.** Only `verify` compares replicas. Each replica checks the SHA-256 of its restored files and then applies the same log, and block checksums guard both, so replicas can differ only through a bug.
  [Comparing them in the background](../cluster/damage-at-rest.md) would wake every idle shard.
- **Test.** `TestCheckReadsPastTheSystemsCache`.
