# Clients refused a healthy node that had met a coordinator's clone

- **Found by** seed 1 of `TestCatalogFaults`, once.
- **How it showed.** After the coordinators had been cloned, and the clones stopped, `export` said for two minutes that a node did not answer. `status` found nothing wrong.
- **Cause.** A node stated the coordinators of whichever one it had connected to last. A clone has its cluster's id and other addresses, so new clients took that node for [a drill's](client-follows-an-address-into-another-cluster.md).
  The logs do not show successful connections, so the match is by symptom; the unit test shows the fault.
- **Fix.** A node repeats only a coordinator that its folder lists, or that it calls as the leader.
- **Also.** The client's error said "it does not answer". It now gives the reason for the refusal.
- **Test.** `TestACopyOfAClusterIsToldApartByItsCoordinators`.
