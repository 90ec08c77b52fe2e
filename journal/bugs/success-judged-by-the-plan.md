# A restore succeeded on what was planned, and not on what was so

**Found by** independent tests of balance, of zones and of cancels.

| How it showed | Cause | Fix |
|---|---|---|
| A node added before the job had half of its minimum at the success: in the simulation 5 of 9, or 9 of 17 | The minimum was checked against the catalog, where a copy counts from when it is ordered. Up to eight were on their way | The bounds must hold both for what nodes have and for what they will have |
| Draining nodes led 9 shards, against a mean of 3.5 | The census knew only the nodes that can take replicas. A leader's replica that moved could also pass its lead to another draining node | The maximum and the summary's skews cover live draining nodes, and such a node may not lead |
| A zone lost two nodes and gained one, and over 20 of 443 shards ended doubled up. Reads failed when the zone with two replicas went down | The job waited for no copy to a node that was exempt from the minimum, and the new node was the only one of its zone under the bound | An exemption is from the minimum only. Such nodes are the last choice, and the job waits for them |
| `job cancel` counted no table, and six then opened | They were published but not reported, and the cancel waits only 2 s for that | The job's reason counts them for as long as they have yet to open |

In the simulation of the third, 42 of 400 shards were doubled up with a new node, 42 with a new disk and 44 with a node that returned. Now none is.

| Rejected on paper | Why |
|---|---|
| Name a half-filled node as exempt | It was neither slow nor added during the job, so that would weaken the promise |
| Wait for drains to end | A drain can take hours, and a draining node with an ordinary share breaks no promise |
| Take draining nodes into the other nodes' mean | Of four nodes with one nearly drained, the other three hold 1.33 times that mean whatever the balancer does |
| Wait for added nodes, but not for slow ones | The list of exempt nodes does not say why each is on it, and a doubled-up shard is as exposed either way. A node that gets no copies done counts as failing, and is then not waited for |
| Add the kept tables to `tables_done` | That count promises that they can be read. They cannot yet, and if their shard is lost they may be dropped instead |

**Cost.** Such jobs end later, by the time that the copies take. Their tables serve meanwhile.

**Tests.** `test/simulation/as_it_stands_test.go`, and `TestACancelledJobCountsTheTablesThatWillStillOpen` in `coordinator`.
