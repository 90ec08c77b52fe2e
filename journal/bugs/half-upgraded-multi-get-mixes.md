# Beside one older node, a multi-get still mixed both sides of a rollback

- **Found by** an independent test, in plain use during an upgrade.
- **How it showed.** 74 of 21,989 multi-gets were mixed, with no error.
- **Cause.** An older node's answer names no table, and that counted as agreeing with any.
- **Fix.** Such a node does name the table in a scan. So the router follows the answer with a scan of no keys, on the same node. The answer counts only if the id is the same before and after it, and is read again otherwise.
- **Rejected.** Asking the catalog afterwards would fail reads while it is down.
- **Cost.** One more round trip to each older node, or three while the route is out of date. A request that an older node forwards still uses that node's router.
- **No fix for that.** The client, the forwarding node and the shards' leaders may all be of the sixth release. And to a new leader, each part looks like a whole multi-get by the table's name, which it answers rightly. Switching all shards at one instant would not help either, since one part can arrive before that and another after it. Only refusing rollbacks until `upgrade finish` would close it, and that takes away a way to recover while a machine is down.
- **Test.** `TestAMultiGetJoinsNoAnswersOfTwoTablesFromNodesThatNameNone`, and the marked `TestNoMultiGetThatAnOlderNodeForwardsSeesPartOfARollback`.
