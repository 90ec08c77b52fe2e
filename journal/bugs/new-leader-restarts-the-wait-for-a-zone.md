# Each new leader began a restore's wait for a zone again

- **Found by** an independent test. It was never released.
- **How it showed.** A zone went off for good, and the leader restarted twice. The tables opened after 227 s, and not 49. A new leader every two minutes would have kept them hidden for ever.
- **Cause.** [The wait](../restore/placing-once.md) goes by how long a node has been away, which a new leader counts from its election.
- **Fix.** Only a leader that has met the node waits the longer time. Any other waits as it does for a single node.
- **Rejected.** Storing when the outage began, which needs a new field. Trusting the last leader's list of absent nodes, which a new leader may not have.
- **Cost.** If the leader changes during a short outage, or goes off with the zone, that zone's replicas of hidden tables move away and back, as they did before there was a wait.
- **Test.** `TestANewLeaderDoesNotBeginTheWaitForAZoneAgain`.
