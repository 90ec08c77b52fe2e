# A revoked operator forced a recovery of the catalog

- **Found by** an independent test of the catalog. The manual had it as a limit.
- **How it showed.** The coordinators came back first, on snapshots from before the revocation, and obeyed `recover --catalog --force`. A later table was gone, and its nodes were refused.
- **Cause.** Recoveries must work without keepers, so nothing showed that the list of revocations was whole.
- **Fix.** Before it forces a recovery or gives up a process, an unconfirmed coordinator needs the lists of most nodes whose disks are not known to be lost. Otherwise it obeys only a caller that proves that it has the authority's key, who could issue new credentials anyway.
- **What failed.** Waiting for any one node was rejected, since that node may have been down at the revocation. Always demanding the authority's key was too, since it should be kept offline. Without that way out, a cluster that has lost most nodes could not be recovered.
- **Cost.** Recovering a cluster of which half the nodes are silent needs the authority's folder. If most nodes and all coordinators have missed a revocation, nothing is left to ask.
- **Test.** `TestCoordinatorsOnOldDisksObeyNoRevokedOperator`.
