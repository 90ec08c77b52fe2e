# In mid-upgrade, two emptied nodes of three stop the catalog, and were called away

- **Found by** an independent test of [the rule for clones](clones-and-two-lost-disks.md).
- **How it showed.** Before `upgrade finish`, two of three nodes returned with empty disks. The catalog stopped, where the fourth release's had gone on. `status` called the two running nodes away, and said to start them.
- **The wait is needed for safety.** Going on with one node is safe only if no clones of the coordinators can have been elected by the other two. Until `upgrade finish`, clones may run the fourth release, which two nodes always elect.
  That release also refuses a list of keepers that names runs. Nothing that the new release stores or checks can bind it. Once the two disks are lost, the leader hears the same whether or not clones made a change, so it would answer without that change.
- **Tried.** Restoring the earlier rule below version 5. `TestInMidUpgradeALeaderNeverGoesOnWithOneNodeOfThree` then confirms a read that lacks the clones' change.
- **Fix of the report.** `status` says that a process of that name runs with another disk, no longer lists the node as away, and advises `recover --catalog --force`. With sound coordinators, that loses no change.
- **Test.** `TestTwoEmptiedNodesOfThreeInMidUpgradeAreNamedAndRecovered`.
