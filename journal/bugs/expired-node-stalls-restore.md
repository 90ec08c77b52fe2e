# Beside a node whose certificate had expired, a restore neither ended nor paused

- **Found by** an independent test of the operator's tools. No release has it: it came with making such a node give up its leaderships.
- **How it showed.** On three nodes, a restore opened its tables and then stayed at "evening out replicas and leaders". `nodes` showed leaders on the expired node, and `shards` none.
- **Cause.** The node refused to lead, but the balancer still planned leaders on it, and waited for them.
- **Fix.** Leaders are spread only over the nodes that may lead. A shard whose planned leader may not lead gets its real leader as the planned one.
  The bound is still taken over all live nodes. If the others must pass it, the job pauses with the numbers, and names the certificates to renew (`coordinator/balance/bounds.go`).
- **A fix that failed.** The first also left the expired node out of the mean, in the balancer and in the simulation's check. A review found that three nodes then succeeded with 12, 12 and 0 leaders, where the bound is 10.
- **Rejected.** Counting the node as absent: it still stores and replicates, and three nodes could then restore nothing. Letting it lead just enough to meet the bound: no new client can reach it.
- **Tests.** `TestARestoreSucceedsBesideNodesWhoseCertificatesHaveExpired` and `TestARestoreWaitsForCertificatesIfTheOtherNodesMustLeadTooMany`. The simulation's nodes step aside as real ones do, and its check at every success counts every live node.
- **Cost.** The other nodes lead more shards until the certificate is renewed. With over a fifth of the nodes expired, a restore opens its tables but does not end until then.
