# Leads on clients and limits

| Lead | Outcome |
|---|---|
| `load` shows only its first error, which may hide unknown outcomes | True, and [fixed](../bugs/load-hides-unknown-outcomes.md) |
| `load` accepts the declaration of a table that does not exist | Likewise |
| `load` refuses a `.gz` file with advice to use one | It now reads its input as `import` does |
| An upload that stalls but answers pings holds the budget for ever | True, and [fixed](../bugs/slow-clients-keep-their-room.md) |
| A multi-get of one key group holds its shard's lock for 15 s | True, and [fixed](../bugs/key-group-read-stalls-its-shard.md) |
| Operators' patterns are not paced | True. [Ordinary ones are now cheap](../bugs/operators-patterns-take-minutes.md) |
| Failed tables' reasons quote keys | True, and [fixed](../bugs/reasons-quote-keys.md) |
| `mysql -B` writes no value as `NULL`, which is imported as text | The text `NULL` is written alike, so no reader can tell. The manual names `INTO OUTFILE` |
| An unquoted last cell loses a line break at its end | The file is the same as one with a blank line. The manual says that this form cannot hold line breaks |
| `lab bench` failed with "too many questions about tables" | By reading, its search for a node's tables did not wait for a busy leader. It now does; the run was not repeated |

## Limits that stay

None of these loses data or answers wrongly, and the manual states each. Most later became known issues, after [attempts at a fix](attempts-that-were-not-kept.md).

- **A key group is never split.** A batch is atomic because it is one entry of one shard's log. Splitting a group would take transactions across shards.
  Old keys that only look like a group cannot be told from one that is meant, so the changelog says to rename them.
- **A group that the third release divided refuses batches across that edge.** Applying half would break the promise. Joining the shards unasked could make one of any size, out of keys that were never meant as a group.
  So the error changes nothing and says how to join them, as `TestABatchAcrossAnOldSplitOfItsGroupChangesNothing` checks.
- **A node's certificate passes for any member, and cannot be revoked.** Raft trusts its members, and a node may read and write every table, so names alone would not contain a thief.
  Revoking one would be possible, with a certificate for each machine, where deployments now share one folder. Until then, a leak takes a change of the authority.
- **An operator reaches whatever the servers' user and store credentials do, reads and writes are not logged, and a scope is no quota.** A list of allowed stores, a log of keys and quotas would each be a new feature.
- **Clients' p99 during some restores is worse than in the third release.** `docs/performance.md` has the figures. Marked tests cover [the disk's part](../bugs/clients-queue-longer-at-a-slow-disk.md) and [a link whose capacity falls](../bugs/link-follows-a-fall-late.md).
  None covers look-ups with a zone paused, or a replacement on saturated cores.
