# Gaps in the first fixes of revocations and keys

**Found by** an independent test of those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node that started on an empty disk during a partition of 2.5 s read and wrote for a revoked client | It let callers in after asking once, answered or not, and forwarded their waiting calls when the partition healed | A node serves no keys until another process has answered | `TestANodeThatCannotKnowWhoIsRevokedServesNoKeys` |
| A copy that failed on one rotten point had the newer points, but no list | The list was copied last, and only after success | Copies and backups store it ahead of any root | `TestRevocationsGoWithACopyThatPartlyFailsAndBlockNoRestore` |
| An unreadable list refused a restore whose mirror was whole, and the dry run had not said so | Only damage was a warning, and dry runs returned before the check | Any failure to read it is a warning, also in a dry run | The same |
| With the first list lost or denied, a restore silently took none | A missing first number meant that there was no list | Readers look past gaps, and tell a denial from absence by asking for an object that never exists | Those of `storage/revoked` |
| Nodes that went back to the fourth release served a revoked certificate without a name | They know it by another name | Before version 5, all the names of a certificate that a process has seen are revoked | `TestARevocationOfAFormerNameHolds` covers only finding the names. The rest needs the earlier program, and was run with it once |
| With the name of the authority's folder revoked, nobody could force a recovery | No folder could change its name | That folder can | `TestTheAuthoritysFolderCanTakeANewName` |
| Before `upgrade finish`, a cluster that had used its key only to restore forgot it | Only backup jobs stood in for the catalog's note | Each coordinator also notes it on its own disk | `TestACoordinatorRemembersItsKeyBeforeTheCatalogCan` |

A restore now also names what it revokes, and `job resume --from` takes on the new location's list.

- **Rejected.** Keeping all connections waiting on a node that has had no answer, since its metrics are needed most then. Listing the store to find the newest list, which a restore may have no right to do.
- **Cost.** Three more requests for each location of a restore. A restarted node that reaches nobody answers `unavailable` after 3 s.
- **Left.** No root says that there must be a list, so the loss of the newest one goes unnoticed.
