# Stopping a process without a failover

## Problem

A process that was asked to stop just closed everything, so it looked like a crash. Its shards waited for its silence and then for an election, and writes that had
reached it had an unknown outcome. A long reboot also started copying the whole node after two minutes.

## The stop

| Step | Why |
|---|---|
| Its frames say that it is stopping | Otherwise the new leader hands straight back to it, as the catalog's preferred leader |
| It hands over, 16 groups at a time, for up to 5 s | A group refuses writes during its handover, and each needs a few syncs |
| gRPC tells callers to open no new calls, and it waits until none has run for 100 ms | A write that was never sent can go elsewhere. One that is cut off cannot |
| Peers count it as dead when its links end | Commits then turn to the witnesses at once |

A client that is told that the leader is at an address also ends its pause before redialling there. gRPC's pause grows to a second, and leadership returns sooner than that.

Having the coordinator move the leaders was the alternative, and was not built. It would not work for the coordinators' own group or while they are down, and a
stop would depend on a command having been run first.

`go test ./test/e2e -run TestARollingRestart -v` restarts three coordinators and six nodes in turn under about 500 puts a second. On a shared machine with a load
average of 60 to 85 on 32 cores, alternately:

| Build | Failed puts | Longest put |
|---|---|---|
| Stops at once | 3, 4, 6 | 3.2, 3.0, 2.5 s |
| Hands over | 0, 0, 2 | 71, 76, 273 ms |

We took the two failures for a gap in the handover, wrongly. A merge had happened to run: writes to the frozen shard were put in its log to be refused there, and the
replica was removed before it applied them. They are now refused before they are logged.

After that, no put failed in 28 runs on the shared disk, or in 24 with the data in memory. On disk the longest put of a run was 34 to 137 ms in 25 runs, and 0.9, 0.9 and 1.7 s in the
other three. In memory it was 35 to 117 ms in 23 runs and 209 ms in one, at a load average near 100. We traced two further stalls: both held up every writer at once, at moments when no node was
stopping or starting, so we put them down to the shared disk. That is an inference; this was not measured on quiet machines.

## Maintenance

`node maintain` stores an end time in the catalog, so it outlasts restarts and a change of coordinator. Until then the node is waited for as a zone is.
It does not end when the node returns, since maintenance often takes several reboots. The command returns only once every shard of the node has two other
running replicas on nodes that are not under maintenance themselves, so a script that runs it cannot stop two members of one shard.
