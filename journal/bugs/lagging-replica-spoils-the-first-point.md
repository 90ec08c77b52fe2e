# After a failback, a replica that lagged at the promotion spoiled every later point

- **Found by** an independent test.
- **How it showed.** A node had missed the old cluster's last writes, and caught up just after a failback opened the tables. The first point then lacked an acknowledged write or could not be restored, with exit 0, and a standing backup's later points inherited that.
- **Cause.** Before a promotion, each replica is told that its next write will be the first since the point. That was proven only for later writes. A failback's tables were written earlier too, and a lagging replica took those entries for new ones.
- **Fix.** The fence that hides a table follows all its earlier writes in the log. So a replica that applies a fence closes such a baseline if a write has started it, and the shard is compared with the point instead. It needs no new message, and holds on each node as it is upgraded.
- **Rejected.** A read barrier before the baseline, which followers cannot make. Sending each table's version, which costs all tables.
- **Cost.** A rename between a restore and the next point gets that shard compared, if it has been written.
- **Test.** `TestAReplicaThatLagsAtAPromotionSpoilsNoPoint`.
