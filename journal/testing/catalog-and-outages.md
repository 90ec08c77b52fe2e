# An independent test of the catalog, and of restarts and outages

A model that had written none of the code read the changes to founding, to the coordinators' group and to replicas' turns. It then ran scripts on real processes, which compared each answer with what had been acknowledged.
It found no lost write or change, and no wrong answer. The machine was overloaded, and the runs are few: they show no rate.

## Findings

| Finding | Outcome |
|---|---|
| One hello from a node of a later catalog under the same credentials, such as a drill's, stopped a healthy catalog, which stayed stopped once the node had gone. The error began with the steps that empty the healthy cluster | [Fixed](../cluster/founding.md#a-second-catalog) for a catalog that was ordered after the first hour. Two that were both founded within it still stop each other, and the manual now says so |
| A coordinator went back to a disk from before its replacement. Without witnesses the catalog then waited for it, as it must. But `status` advised giving up a running coordinator, sometimes the only sound one | `status` and `nodes` name the removed disk |

## What held

| Promise | Tried | Runs |
|---|---|---|
| P13; a mistaken or repeated recovery loses nothing | Coordinators emptied, rolled back, crashed or cloned in any mix, beside a lagging, empty or old keeper and a change in flight, started in random order | 32 disasters |
| Rolled-back coordinators rejoin, and any two then serve | One to three go back past an election, a refill, a removal, `recover --gone` or a recovery, while the others run, pause or crash | 41 rollbacks; the second finding came from these |
| An old catalog does not answer | Half or all of the nodes are replaced, alive or dead. The coordinators go back or are emptied, and the former keepers return, often first | 12 disasters |
| Founding and upgrading lose nothing | Crashes around the first tables, and in the first start of the third release's catalog with 60,000 tables; then all coordinators are lost | 12 and 3 clusters |
| P7 and P11 while replicas queue for turns; a node restarts without the catalog | 400 to 3,000 shards on 3 to 9 nodes, under Zipf load. Everything restarts with one process absent, old or empty; restarts during a zone's outage or the catalog's; pauses and one-way cuts; groups that are still asleep | 32 outages, each followed by a read and a write of each table concerned. A planted wrong value was caught |
| P1 to P3, P6 and P7 | Recorded histories beside restores, backups and drains, with power cuts on ext4, and old and empty disks | 7 minutes, 342,000 reads |

## Not tried

Clones of nodes, clocks that jump, an upgrade from the first two releases or amid a rebuild, `export --from-disk` after a forced recovery, more than nine nodes at once in a steady cluster, and P12's 10 s.
The models and the long simulations were not run again.

## Wrong guesses

- That a recovering replica, which no longer repeats its question to a live host, would wait for ever for a lost answer. Every loss that was tried led to a resync.
- That a node which joins while the first table is created would be missing from the state that the log begins with.
