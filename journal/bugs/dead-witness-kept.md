# Losing a zone after a node had died left shards unavailable

**Found by** an independent test of zones on 18 nodes.

**How it showed.** One node was destroyed in a restore. Each zone was then killed and started again in turn. With one of the later zones down, about 60 of 309 shards
stayed unavailable: a node's witnesses included the dead node and three of that zone.

| Cause | Fix |
|---|---|
| While a zone was away, a host swapped its witnesses there for the candidates that ranked first, even one that had died long before | An absent witness is replaced only by a host that answers |
| A dead witness was kept for 10 to 20 s, while a restore replaces a dead node's replicas after 3 s and may then succeed | A witness that fails while a quorum answers is replaced at once |
| A host is offered few candidates in each zone. If its others there were dead too, it kept the dead one for good | The leading coordinator adds a substitute for each absent candidate. The absent ones stay on the list, since only the host can tell whether they answer it |
| `status` did not say that a zone could not be lost | The problem `zone_needed` |

**On real processes.** The same steps with 188 shards, each zone down for over 30 s, and the next one killed 2 s after the last was started. The third release had 62 shards
unavailable with the second zone down. With the fix all 188 served in each outage, and a full export ended. One run each.

**Tests.** `TestASecondZoneMayFailAsSoonAsTheFirstIsBackWithoutADeadNode` and `TestAZoneMayFailSoonAfterANodeOfAnotherDied` in `replication`,
`TestANodeIsOfferedSubstitutesForAbsentCandidates` in `coordinator`, and `TestEachZoneMayBeLostInTurnAfterANodeWasDestroyed` in `test/e2e`.
