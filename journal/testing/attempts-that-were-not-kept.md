# Known issues, and the fixes that were tried for them

Each of these faults had been left without a test. Each now has a marked one, against which a small fix was built and run. None of the fixes was kept.
All ran only in a package's tests or simulation, and none on real processes.

## A node's credentials cannot be revoked

**Tried:** names for nodes' certificates, and withdrawing a revoked node's connections like anyone's. Servers then refused the name, but a client still accepted it as a server.
So `cert revoke` would have reported success while the holder could answer clients. Clients would need the list of revocations before they trust any server, and a plain gRPC client cannot get it.
A holder can also change every table before it is revoked, so only a new authority and a check of the data end a leak.

It was [done later](../cluster/process-credentials.md), with clients that learn the list.

## One client can take what all share

**Tried:** half of a node's client connections for each name. A second name then got in, but `TestClientsCannotTakeTheConnectionsOfOthers` failed: a cluster whose applications share one folder lost half of its connections.
A fair share has to apply only under contention, so it must take connections and bytes back, and forwarded requests would have to carry the client's name. That was not built.

`TestOneClientLeavesConnectionsForAnother`

## A node at a new address waits for the catalog

**Tried:** letting it [borrow records](../cluster/restart-without-catalog.md) at any address. It got them, and still took no part in 30 s, since its peers dial the address that the catalog gave them.
They would have to take a new address from the node itself. Each could then choose another of two clones, which is the choice that the catalog exists to make.

`TestANodeThatMovesWhileTheCatalogIsDownTakesPart`

## Reads without a leader wait for more than they must

**Tried:** in replication's simulated machine, an unapplied split holds up only the keys from its split key on. 8,114 reads without a leader, in 200 seeds, were all linearizable.
So the rule is [wider than safety needs](../bugs/stalled-witnesses-stop-reads.md). That machine has 256 keys, which can be listed. The real one needs spans in `KeyedMachine`, and an argument for each of fences, freezes and merges.
It was not carried over: a mistake gives old answers, and the gain needs two stalled disks, a failed leader and an order under way.

`TestASplitIsKnownToLeaveSomeKeysAlone`

## Stalled shards fill the room for writes

**Tried:** a shard may have two thirds of what the others leave, instead of two thirds of all.

| Room | Writes | Stalled shards that fill it |
|---|---|---|
| 256 MiB | 1 MiB | 6, against 2 today |
| 34 MiB | 1 MiB | 4 |
| 34 MiB | 16 MiB | 1, so a small node that is healthy could no longer commit two such writes at once |

Any bound on memory can be filled by enough shards, unless a proposal that has not been stored is given up.

`TestTwoStuckGroupsLeaveRoomForOthersProposals`

## Writes time out behind a slow leader

**Tried:** leaders leave a late disk after 0.5 s of debt, instead of 2.5. In the simulation they were told within 1 s, instead of after 3.
But a disk that is slow for 2 s in every 30 then lost all its leads 20 times in ten minutes, instead of never. The rest of the 9 s is [the handover](../bugs/slow-leader-waits-for-attaches.md), which this does not shorten and the test does not cover.

The stall after each probation cannot be removed. A fault that shows only under work looks the same as a mended node until the node gets work, and a node that never gets any again breaks P5.

`TestLeadersAreToldToLeaveAVerySlowDiskAtOnce`

## A group that the third release divided

**Tried:** the balancer merges a shard that starts inside a group with the one before. The simulated group was then joined, and the marked test passed.
It was not kept, for two reasons found by reading. That release gave `{{` no meaning, so such keys were never meant as a group, and an upgrade would join a table of any size into one shard that can never split.
And a cap on the size would leave most edges, since a shard was split there for being too large.

`TestAKeyGroupThatAnEarlierReleaseDividedIsJoined`

## A hidden table waits for a whole copy

**Tried:** opening a table once its shards serve, whether or not a third member votes. The marked test passed, but that breaks P1: one more fault would stop a table that has just been reported.
So safety needs the wait for a third voter. It does not need that voter to have the data, but a member can start with only a log just when its group is founded. Letting one join in that way was not built.

`TestATableOpensBeforeTheReplacementOfALateReplicaHasItsData`

## One thawed table is found slowly

**Tried:** 8,192 tables on each turn, instead of 256. One among 64,000 was then found within ten turns.
But a backup that stays archived, or whose credentials have lapsed, would get 32 times the requests for as long as that lasts. With one request for each table, time can only be traded for requests.
A listing that shows which objects are thawed would need far fewer, where a store has one and the job may list. That was not built.

`TestOneThawedTableAmongManyIsFoundInTenCalls`

## Clients queue while a link is first measured

This sets the p99 of `busy/fifo`, for which [three governors](../restore/pacing-from-above.md#why-it-fails-on-links) had been compared on real processes.

**Tried:** one step and a precision of 10%, instead of three and 2%. The simulated p99 over 30 s fell from 119 to 103 ms, where the test asks for 60. Two other tests failed: a trickle passed for the capacity, and a busy processor set the limit at 1.31 times the capacity.

`TestALinksQueueIsShortWhileItIsFirstMeasured`

Look-ups with a zone paused on 150 nodes also miss their goal. That was not looked into, and has no test but its benchmark.
