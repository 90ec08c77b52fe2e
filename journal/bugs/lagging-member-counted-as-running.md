# A member that needed a snapshot counted as running

**Found by** an independent test of the cluster under faults.

**How it showed.** One member was paused and missed more than the log keeps. While its snapshot crawled under a `repair limit`, `status` said that nothing was wrong and `node maintain` called the
leader safe to stop. After that stop, no write was acknowledged for 51 s.

**Cause.** A replica reports only its own state, and one that is behind is running as far as it knows. Only the leader knows that it cannot acknowledge an entry. The limit also applied to a copy that writes were waiting for.

**Fix.** A leader reports the voters that need a snapshot, or are sent nothing because their disks are full. `node maintain` does not count on them, `status` lists the shard as short of a copy, and `shards` names
the member. The coordinator lifts the limit for the nodes of a shard that has a majority running and cannot commit.

Such a shard still counts as healthy for the balancer, which must be free to move it off a full disk. A member that is behind but within the log is not reported: that would send a report with every burst of writes.

**Tests.** `TestAMemberLagsUntilItHasItsSnapshot`, `TestAGroupGoesOnWithoutOneFullMember` and `TestAMemberThatLagsIsNotCountedOn`.

**Cost.** One field in a leader's report. While the limit is lifted, it is lifted for all that the node receives.
