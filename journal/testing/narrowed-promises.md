# Promises that the sixth release narrowed

A review compared the manuals of the fifth and sixth releases, and found 30 promises that had been narrowed or dropped, most of them when the manual was shortened. It also found statements that contradicted each other or the brief.
Each was checked against the code, a test or a run. One that holds went back into the manual. One that does not hold is a bug, unless it was given up for safety.

## Put back

| Promise | Evidence |
|---|---|
| A rollback reads a table before it opens, and all three copies before it succeeds | `TestARollbackReadsShardsThatDidNotDiffer` |
| A frozen cluster's point has all its objects found, and leaves no table out | The rule for backups that someone waits for |
| If the backup is lost, open tables get their other copies from each other | Two runs on six nodes that deleted the backup, or only its data files, with three replicas yet to load. Both succeeded, and `verify` passed. The shortened text had applied a last resort to the ordinary case |
| A prune deletes nothing beside a kept point that it cannot read, or a newest one that lacks an object | `TestAPruneDeletesNothingIfAKeptPointCannotBeRead`, `…IfTheNewestPointLacksAnObject` |
| Every copy checks every byte, and a reply that is altered in transit is not damage | `TestBitsFlippedInTransitAreNotDamage`, `TestAFingerprintCatchesAFlippedBit` |
| Every small shard with a neighbour merges, and plans stay within 1.02 | `evenSkew`, and the goals of the lab's rows |
| A damaged replica goes only once the leader's copy has been read whole | `leaderProvenWhole` |
| A URL with credentials is refused, a server must be a member, relays dial only members, and revocations outlast a forced recovery | `TestBadURLsAndCredentialsAreRefused`, `TestAServerIsOnlyWhoItsCertificateSays`, `TestARelayDoesNotDialAnAddressThatAMemberHasLeft`, `TestARevocationOutlastsRestartsAndAForcedRecovery` |
| The bounds of a silent node (2.5 s), a relay (3 to 7 s) and a stalled job (25 s) | Their constants are unchanged |
| An `--id` is refused for another backup, 1,440 points look for every object, and `diff` goes on through faults | `attach.go`, `auditShare`, `TestEveryDifferenceIsRightUnderFaults` |
| Listings never lack a restore's tables after `--detach` | The changelog and `kv.proto` now agree |

Two caveats had been cut. That a standing backup's prunes find less damage than the command is still true, and is back. That `recover --shard` after a promotion may bring older pairs is not: a copy that lacks the point no longer passes for it.

## Kept as they are

- **Refusals that were added for safety:** the take-over after a power cut, the full stop from version 4, `--as-of` in pruned ranges, an unreadable list of revocations, and a repeated `backup`.
- **An operator's explicit overrides:** `--discard`, `--now --force` and `--emergency`. Each says what it gives up.
- **A promotion does not wait for balance or read everything again,** since the other cluster is frozen meanwhile. Its summary gives the oldest reading's age.
- **A standing backup's points leave out a large new table until it is stored.** The alternative is no point at all meanwhile. Such a point is marked as partial, and never counts as good.
- **The background check takes eight days for 720 GB.** `verify` reads everything at once.
- **A dead process's shards serve in 2 to 4 s.** The figure of one second held only where the machine was still there to refuse connections.

## Still weaker, and so among the known issues

- A rollback closes its tables, and a fault can make the pause longer than `--max-pause`. The promise now says so, in place of "up to 30 s".
- A sleeping shard counts as serving even if it could not elect a leader.
- Full disks that free nothing or stall, and replicas that are not copied back, fall short of P9 and P10.

## Contradictions

Where two pages disagreed, the one that left out an exception was corrected:

- A table that an operator turns into a standby's is hidden again, also on a frozen cluster.
- Starting a stopped process is safe unless it was given up.
- `prune --delete` does not delete the newest point or a held one.
- Ids are not reused, unless the whole cluster goes back to a snapshot.
- A dry run does not try the hold, and `verify` leaves out copies that have yet to load.
- A standby lags by the interval and the time that a point takes.
- With `--ready-copies 1`, one absent node does make data wait.
- Only the tables that a node has looked up serve while the catalog is down.

## A second reader

A reader who had written none of the manual then compared it with the marked tests, the reproductions and the program, and made 20 corrections. Three were to sentences that had just been put back on too little evidence:

- `status` does not name a standby that makes no progress after 25 s, only other jobs. The promise stays, and that is a known issue.
- Plans keep within 1.02 times the mean only if that is above the mean rounded up.
- The 1,440 points that look for every object begin again under a new leading coordinator.

Two pieces of advice would have lost writes: they said to drop a table that had opened during a restore that was still running. Both now say to restore it with `--keep-old`.
A standby does not pause at a partial point that has all of its own tables, and its page now says so. Nobody has read the corrected manual again.
