# How coordinators found their group and rejoin it

## The problem

A shard's members are decided by the catalog. The catalog's own group has no one above it, yet it must start with no
operator step, never start twice, and take back a coordinator whose disk is empty, corrupt or rolled back.

## What other systems do

From their source and documentation. etcd exits when an empty member's id has been used before; an operator removes and
adds it. Kafka makes a random directory id part of a voter's identity, so a new disk is a new voter. TigerBeetle has a
`recover` command that needs a healthy cluster. We found none that catches a rolled-back disk before it votes.

## Choices

These were settled by argument, and then tested with power cuts, wipes and rollbacks in `internal/coordinator/raftgroup`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to found | The first listed coordinator, once all answer that they are empty | A majority of empty ones: two wiped disks would found a second catalog beside the survivor |
| A crash while founding | One synced write, naming the founders' disks, is the founding. A founder takes its seat in any later run, as a rolled-back disk would | Binding the seat to the run alone: if two founders restart before they hear of it, no majority is left to admit them |
| A crash while rejoining | A later seat belongs to the run that asked. Any other run asks again | Binding it to the disk: a rollback to before the seat was taken would vote twice |
| Where the roster lives | In one record of its own, replaced by any committed roster with a higher number, from the log or from a peer | Only in the replicated state: a restarted coordinator needs it before there is a leader |
| What is declared gone | Replica ids | Names: a coordinator that came back under the name would stay excused from recovery |
| When to checkpoint | When the log outweighs the last checkpoint, twice the present state, and 1 MiB | Every so many entries: the cost is quadratic in the number of tables. Without the present state: a restore, whose log is nearly all live, paid for checkpoints that saved a restart nothing (72 bytes a table against 38 at 64,000 tables) |

With 16 MB of commands that all stay in the state, the test allows five checkpoints and three times the commands' bytes.

The first version looked its own address up in the roster. A disk that was moved to a new address then sent clients to
the old one whenever it led.

## Failover

Time for `longshore table create`, started as the leading coordinator is killed or paused, on a local cluster of three
nodes. Three runs each, on a shared 32-core VM that was heavily overloaded.

| Beat | Killed | Paused |
|---|---|---|
| 500 ms, as on nodes | 3.2 to 4.3 s | 5.2 to 5.6 s |
| 300 ms, and no hint from old greetings | 2.2 to 2.8 s | 2.7 to 3.1 s |

A caller leaves a silent coordinator after about 2.5 s. Our reading of the first row is that the followers then still
named the paused leader, and the caller waited for it a second time.

## The price

A restarted coordinator waits until it has heard from every other member, or is told that one is gone. If most disks are
lost, only a rebuild from a survivor goes on, without the commands that the survivor never received.
