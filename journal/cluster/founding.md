# Telling a new cluster from one that has lost its disks

Only an operator founds a cluster, with `longshore bootstrap`. [The last section](#an-order-replaces-the-permit) gives that design. Those before it record the permit that it replaced.

## The problem

Three empty coordinators and two empty nodes acted as a new cluster until an old node reached them. They said `no such table`, and a create founded a second catalog.
The only guard was a wait of 1.5 s at their start. It was too short in 1 of 8 starts after 20 s of dropped packets, and always while the old nodes were down.

Such processes have the same disks, flags and messages as a new cluster's. What differs is outside them: the time, the cluster folders, and what an operator knows.
Two things had to keep working. A cluster made by `init`, `cert issue` and `serve`, with read-only folders, starts with no further step. And after losing every disk, the old credentials start an empty cluster.

## Options

None was measured; each is decided by a counter-example.

| Design | Verdict |
|---|---|
| A longer wait, or more nodes' word | No. Old nodes can be away for any time, and a blank catalog does not know how many there are |
| Always an explicit command, as in CockroachDB | Exact, but it breaks every script that follows the released manual |
| A permit file from `init`, deleted on use | A read-only folder never loses it, and a replacement machine gets a fresh copy of the original |
| A permit that only expires | Leaves the first hour open, which is when a restore onto a new cluster runs, and when people rehearse faults |
| Store the permit in the blank catalog's log | A snapshot of the coordinators from before the first table would then be a permit for ever |
| Found the catalog as soon as two nodes have joined | Wherever the permit is wrong, a passing `no such table` would become a second catalog with no one asking |
| **A permit that expires, and that ends for whoever hears of a catalog** | Chosen at first |

## The rules

- The permit is the authority's age, which its certificate already gives, so the third release's credentials need no change. An hour is long for a script, and a person who takes longer types one command.
- "A catalog has been founded" is one bit, which only ever becomes true. Both ends of every connection state it in the opening exchange, and each writes it to its folder.
  So one writable folder among the coordinators', the nodes' and the caller's is enough, and no call needs a check of its own. The command that founds a catalog connected before there was one, so it sets the bit itself.
- The hour is judged at a coordinator's start, so nodes may come later. A cluster that is still idle when it ends founds itself, since a standby must survive a reboot.
- `up` sees every process's folder, so it may give the order that an operator otherwise gives.

A clock that is ahead costs the one command. One that is behind lengthens the hour, for folders that cannot be written. A client can set the bit falsely, which costs a cluster without tables the same command.

## What is left

In the first hour, with every folder read-only or copied afresh, a lost cluster and a new one have the same inputs, so no rule separates them. `founding -DLOST` shows it, and the manual lists it as a limit.
The wait of 1.5 s would still narrow that case while old nodes run. It was deleted, since it closed nothing and every new cluster paid for it.

The argument needs no model. Take a first start, and the same start after a catalog was founded and all those disks were lost, with the other nodes down. Every byte that the processes can read is the same,
and the clock may be too, since a script can pause between `init` and `serve`. The first must answer `no such table`, so the second does.

| Narrowing it | Verdict |
|---|---|
| A shorter period | Breaks the released steps for whoever takes longer, and the case stays |
| Three empty nodes instead of two | A lost zone has as many, and a new cluster of two nodes would not answer |
| `unavailable` until a first table exists | A program that creates its table on `no such table` would never start. And the create founds a second catalog anyway |

## A second catalog

A blank catalog stopped for an old node, but one that had been founded meanwhile only refused the node, and went on denying its tables. It now stops too, for as long as that is the last hello under the node's name.

Stopping for any foreign node was rejected: one data folder from an unrelated cluster would stop a healthy one, and so would a leftover node after `recover --catalog --force`.
So a cluster's id holds 16 bits of its authority's checksum, and whether an operator ordered it. Nodes already store and state that id, so no format changed. It keeps 46 random bits, and the key that signs names also has the lineage's 63.
Neither catalog can tell which came first without trusting clocks, so a node of the second stops the first as well.

An independent test found that this reached far beyond the hour. A drill that used the same credentials, at any later time, left nodes of which one hello stopped the real catalog, and the error began with the steps that empty it.
A catalog that is ordered after the hour now names another permit. That trusts the clock only as the permit does. The error now gives first the steps that delete nothing.

## What was wrong at first

`table create` waited for ever instead of failing. A command first asks whether a leader serves, and then outlasts any outage; a blank catalog without a permit leads, so it passed that question.

## Checks

`founding.pml` holds with a writable folder and with a late start, while any nodes lose their disks. It fails if the permit is spent after the first table is acknowledged, or never expires.
On real processes, the servers' folder, the caller's folder and the authority's age are each tested as the only evidence.

## A node that never heard of the founding

`TestACatalogFoundedByMistake...` failed once in CI: after the first catalog was recovered, one of its own old nodes disputed it.
A node with no replica hears of the founding with its next orders, up to 500 ms later, and the test killed everything 170 ms after the first table.
That node belonged to no catalog, so it joined the second in the moment before another old node stopped that one.
Keeping a node down through the first founding, and starting it first, gave the same message.
The product was right: it named the node, and stopping that node is the step that it advises. The test now waits until every node has followed the catalog.

## An order replaces the permit

The hole under "What is left" was called narrow, and that was the wrong guess. Independent tests reached it in three ways, each 3 times of 3:
[fresh copies of the folders](../bugs/lost-cluster-passes-for-new.md), [a new authority](../bugs/new-authority-reopens-founding.md), and [nodes that had missed the founding](../bugs/node-misses-the-founding.md).
The last is the CI failure above, so the product had not been right, and the wait added to the test had hidden that.

| Design | Verdict |
|---|---|
| A one-time right in the operator's folder, spent by the first command | Keeps scripts working. But a snapshot of that machine, a spare copy or a new authority revives it, so it only narrows the hole again |
| `recover --catalog --force` as the order | It exists, but makes routine the command that discards changes to a catalog |
| **A command that can do nothing else** | Chosen. It costs deployment scripts one line |

- The hour, the file `founded`, the bit on connections and the permit's bits in a cluster's id are gone. So is the rule by which two catalogs stopped each other: each was now ordered, and a stranger's hello must not stop a healthy cluster.
- The check for earlier catalogs and the count of nodes are made where the keepers are chosen, and not when the order is planned.
- It counts a process that answers, or has called within 4 s. One that is silent cannot hold up a new cluster for ever, and is refused with its data intact if it returns.
- It needs two nodes, so that coordinators are never a quorum, and waits up to 3 s for a third, so that a script can create a table next.
- Nodes report which cluster's id they have stored, and the command waits for that.

`founding.pml` now holds whatever disks are lost, with no assumption about folders or clocks, and fails if a group needs no order.
What is left is an operator who founds a cluster while every process with the old one's data is down. That cluster [stops denying tables](../bugs/mistaken-catalog-denies-tables.md) when one returns.
