# What the root cures cost

47db651a has the cures for backups, owners, rollbacks, import and panics. Each row ran three times in turn with f33ba29b, on a 32-vCPU EPYC machine that ran nothing else, with the data in RAM and a new seed each time.
`even` and `busy` ran side by side. Every run was verified, and none was run again.

| Row | f33ba29b | 47db651a |
|---|---|---|
| `even`, floors | 1.037, 1.021, 1.041 | 1.049, 1.023, 1.028 |
| `busy`, floors | 1.075, 1.052, 1.054 | 1.062, 1.053, 1.060 |
| Its clients' p99 over idle, ms | 115, 20, 24 | 21, 22, 25 |
| `many-shards`, s | 18.9, 18.4, 20.8 | 18.4, 19.2, 17.9 |
| Its failover, s | 1.9, 1.3, 1.0 | 1.5, 1.2, 1.5 |
| How long the cores waited for their host, s | 18, 3, 6 | 3, 2, 2 |

No difference is larger than the spread between runs. The release's first turn had a contended host.
What did get slower is [a rollback](../restore/rollback-reads-everything.md), which now reads every pair, and a backup that someone waits for, which now looks for every object.
