# `shard_short_of_copy` flickered, and a job's progress dipped after a failover

- **Found** on real machines. Both came from reading the nodes' reports as if they described one moment.
- **The flicker.** As a move ends, the old member can report the loss of its vote before the new one reports having it. The leader then counted two copies. With nine nodes under puts and three being added, `status` showed that
  three or four times in each of four runs, for about 0.2 s. Now a shard is not short if all that it lacks is that report (`View.endsMove`).
- **Wrong guess.** That a leader which had just woken called its followers lagging. A trace showed none that did.
- **Rejected.** Listing the problem only once it has lasted 3 s. A script that restarts nodes in turn would see a clean `status` too soon.
- **The dip.** A new leader knows what is sealed, but learns of partly loaded and late replicas only from reports. It gave 217 MB after 245. Calls that describe jobs now wait up to 2 s for those reports,
  while the nodes may still be finding the leader, and the metric is left out meanwhile (`View.KnowsProgress`).
- **Rejected.** Showing the highest figure so far would hide work that was really lost, and help only one command.
- **What stays.** Progress still goes back if a node is lost with the leader, or reports later than that. A replica that has yet to be reported on at all, just after a failover or a seal, still counts as missing.
- **Tests.** `TestTheEndOfAMoveLeavesNoShardShortOfACopy` and `TestANewLeaderGivesNoProgressUntilItHasHeardTheNodes`.
