# A client followed a reused address into another cluster

- **Found by** an independent test.
- **How it showed.** A retired node's address went to a drill that had the same authority and tables. An application of production read and wrote there, and stayed. Through a coordinator's old address, a new command did the same, and the drill's coordinator turned production's nodes away.
- **Cause.** Only nodes and coordinators stated their cluster. A node that could not check a request's signed name looked the name up in its own catalog.
- **Fix.** Such a request gets `WRONG_NODE`, which also protects clients of the fifth release. And each server states its coordinators and a hash of its cluster's id when a connection opens, so that the caller can tell whether it has most of the addresses in the caller's folder (`internal/transport/rpc/cluster.go`).
- **Rejected.** Storing the cluster's id in the folder, or keeping to the first cluster met: applications' folders are read-only copies, and their clients must follow when a lost cluster is founded again.
- **A flaw in that fix.** With two of three proxies down, the third coordinator was called another cluster's. It is still refused, since nothing shows whose it is, but the error now says that, and which addresses are silent.
- **A gap in that fix,** found by another independent test. A drill that was started from copies of production's disks has its id, and a known id passed. An application wrote to the drill through a reused address, and the drill's command overwrote production through an address in its catalog. A server must now also state mostly the same coordinators as the last one that passed, and a node states those of its coordinator (`TestACopyOfAClusterIsToldApartByItsCoordinators`).
- **Still open.** A cluster that is given two of the three addresses cannot be told from such a replacement. A copy that has one of them [is now refused](../cluster/worlds-that-look-alike.md).
- **Tests.** `TestAClientDoesNotFollowANodesAddressIntoAnotherCluster`, `TestNoCommandFollowsACoordinatorsAddressIntoAnotherCluster` and `TestAClientFollowsAClusterThatIsFoundedAgainInItsPlace` in `test/whole`; `TestAFolderMeansTheClusterAtMostOfItsAddresses`.
