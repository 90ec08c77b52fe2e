# Refused namesakes made sound keepers count as lost

- **Found by** an independent test of the catalog.
- **How it showed.** In a cluster of three nodes, refused processes had called under the nodes' names: a lost cluster's nodes, or empty ones with a wrong `--name`. With two nodes merely down, the leader committed a restore with the third.
  After the coordinators went back to snapshots, those two elected the old catalog, which denied the restored table.
- **Cause.** A keeper's disk counted as lost whenever the last hello under its name had another disk. A node that has a session says no further hello, so that lasted. [Both quorums](clones-and-two-lost-disks.md) trusted it, and no longer met.
- **Fix.** The hello must come from the address at which the keeper's disk was last seen, and after that disk last called or answered. The list of keepers now follows a change of address, so a new leader knows that address too.
- **Two gaps in that fix,** found by another independent test. A refused start on a former cluster's folder, at the keeper's own address, still counted; now the disk must have called while it was empty.
  And `status` called emptied nodes at new addresses away; it now says that a namesake runs, and its advice includes `--force`.
- **Cost.** Two emptied nodes of three that return at new addresses need `recover --gone` or a forced recovery.
- **What remains.** A keeper whose own machine starts on an empty folder still counts as having lost its disk until that returns. No server can tell the two apart.
- **Test.** `TestAKeepersDiskIsLostOnlyOnceAnotherHasTakenItsPlace`.
