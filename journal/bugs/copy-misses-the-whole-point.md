# A copy succeeded without any whole point

**Found by** an independent test of repositories.

**How it showed.** The whole point was replaced and pruned during the copy, which brought only a later point of one table.

**Cause.** The copy looked again only if it had missed the last point of its listing.

**Fix.** It looks again after missing any point, and fails if the source shows none.

**Cost.** One more listing for each such round.

**Tests.** `TestACopyLooksAgainIfAnyPointIsPrunedUnderIt`.
