# The census and the coordinator's lock

## The problem

One lock guards the catalog and the reports. Nearly all work under it is in bounded pieces, but the balancer's census walks every
shard, every few seconds for as long as the cluster runs. It took 90 ms of CPU for 28,000 shards on a busy machine, mostly in
finding reports. At Tallowmere's 150,000 shards that extrapolates to half a second in which no table can be looked up.

Reading the loop showed a second fault. The census, which is what ends a job, ran only when there was no other command to write.
A job of many shards always has one, so a small job beside it could wait until the large one had finished.

## Options

| Option | Verdict |
|---|---|
| Keep the counts up to date as reports arrive | Not built. Merges and moves need the lists as well, and a second copy of the state can drift |
| Take the census under the read lock | No help: one waiting report blocks every later reader |
| Skip it when nothing has changed | Under client writes, sizes always change |
| **Release the lock every 2,048 shards**, and after each change of leader that it plans | Chosen |

The census may therefore mix two moments. That is safe for the same reason that a deposed leader is: records are never changed in
place, and the catalog checks each command when it applies it. The check that a finishing job's shards are healthy still holds the
lock from start to end.

A job that only waits to finish now gets its census within half a second, whatever else there is to do.

Two smaller costs went too. The list of nodes was sorted on every tick, status call and hello, and is now kept sorted. A round of
moves weighed every node for every replica of every slow node, and now weighs 48.

## A job that seemed stuck

With two `many-shards` runs side by side, one job waited over three minutes in `settle` for a copy that had long been dealt with.
We first looked for a lost report or a joiner that never ended. But every shard was healthy, and the status had given no reason
at all for its first 27 s of settling. That fits one census of 27 s. The loop rested nine times as long as a census took, so the
next was due four minutes later, and the reason shown was the old one. The run was stopped half a minute before then, so this is inferred.

The slow part was the search for a chain along which to pass a lead. It scanned every shard of every node that it reached, once for each
of up to 2,048 leads. Each node now lists its shards by the node that could take them, once for each census. One census in the simulation, with
140,000 shards on 150 nodes, one run each:

| Nodes that lead nothing | Scanning shards | **With the lists** |
|---|---|---|
| 3 | 4.7 s | 0.44 s |
| 20 | 2.2 s | 0.43 s |

The rest after a census or a round of repair is now five seconds at most, whatever made it slow. The price is that one which
always takes over 0.6 s uses more than a tenth of the loop's time.

## What remains

Full `many-shards` still had one status call of 1.5 s, on a machine whose CPU was saturated. The coordinator used 1.15 cores.
