# Timing and testing a switch

## The problem

The outage is the standby's number, and nothing measured it. Nor did any test move real clients between two clusters under faults.

## Judging keys after a lost cluster

| Option | Verdict |
|---|---|
| Write only the values that keys already have, as the other rows do | A point would have no changes |
| Compare the new cluster's totals with the old one's | The old one is dead, and equal totals say nothing of acknowledged writes |
| Search for a linearization, as `lab chaos` does | It works key by key, so it cannot see tables that are at different moments |
| **One request at a time for each key, and an interval for the cut that every read narrows** | Chosen (`internal/lab/ledger`). A busy key gives way to its neighbour, so no queue distorts the p99 |

The tables that are renamed, dropped and replaced count as one more key, whose value is all that they hold. With a planted bug that skips some of a patch's deletions, the first seed tried failed.

## Wrong guesses about the rows

- **150 nodes in each cluster, for 148,000 shards.** The source's 7,400 requests a second alone overloaded 32 cores: a fifth took over a second, before any move. With 36 nodes, in RAM, none did. Both changes were made together.
- **Ten seconds of warming.** With 64,000 tables the client was still looking routes up in the "usual" minute, which flattered the minute after the move. It now reads every shard first.
- **The promotion's last step would be slow.** Opening 64,000 tables does not show in the coordinator's profile. It used 3.9 CPU-s in the promotion's 5 s, mostly to collect garbage, route the patch and read the manifest.
- **Cold caches would double the p99.** At 148,000 shards it was 163 ms after the move and 341 ms before. That is no fair comparison: before, the same cores also add and apply a point.
- **Capping disks inside the node,** as `dense/slow` does, counts no reads and cannot begin after the load. The thin disk's own process caps and counts instead.

## What the tests found

| Found | Fix |
|---|---|
| The last point's new tables left the cluster past the bounds as the promotion ended | It waits for the balancer |
| Leads that were changing hands after restarts broke the bound a moment later | It also waits for handovers that could do so |
| Five nodes in three zones stayed past the bound for the whole wait. Probably that is because shards are doubled up only for a job; the run could not be replayed | A promotion counts as such a job |
| A round that failed again and again, as on full disks, showed as running with nothing wrong | A new try clears the trouble only once it has lasted |
| A standby does not look at the repository during a round, so one that was stuck showed a lag of seconds for ever | `status` counts how long it has lacked a point |

An unbounded wait for the bounds would be a restore's rule. But operators send clients over when the command ends, and filling a new node takes hours. So it lasts 10 s at most.
