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

## What remains

Full `many-shards` still had one status call of 1.5 s, on a machine whose CPU was saturated. The coordinator used 1.15 cores.
