# One slow node kept a backup from taking its cut

- **Found by** an independent test of recovery points.
- **How it showed.** With a round trip of 0.9 s to a node that had no replica, no point was added in a minute, and the job blamed a healthy node.
- **Cause.** All nodes began their holds at once, and those ran out while the coordinator waited for the last answer.
- **Fix.** Nodes that were slow in one try hold first in the next. The cut's moment still follows every node's answer, so its proof is unchanged. A slow node's own hold runs out, which only matters for written shards that it leads. Each such failure is charged to it, until it is called failing and its leaders move.
- **Rejected.** Leaving slow nodes out, which needs a rule for letting them back, and makes each point read all their shards. Longer holds, which all clients would pay for.
- **Cost.** One failed try when a node turns slow.
- **Test.** `TestASlowNodeLengthensTheOthersHoldsOnlyOnce`, `TestASlowNodeThatKeepsFailingCutsLosesItsLeaders`.
