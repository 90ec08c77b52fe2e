# What the new owner rules, budgets and points cost a restore

Three turns each of the fifth release (47955238) and 616ae236, alternately, on a 32-vCPU virtual machine that ran nothing else, with the data in RAM.
A turn ran `longshore lab bench ROW --seed 1` for `many-shards` alone, and then for `even` and `busy` side by side. Every run passed its checks.

| | 47955238 | 616ae236 |
|---|---|---|
| `many-shards`, seconds | 45.3, 27.2, 29.7 | 33.2, 29.5, 29.0 |
| `many-shards`, CPU-s per GB | 913, 570, 629 | 683, 606, 591 |
| `even`, floors | 1.037, 1.038, 1.036 | 1.035, 1.037, 1.036 |
| `busy`, floors | 1.054, 1.060, 1.053 | 1.055, 1.054, 1.060 |
| `busy`, clients' p99 in ms | 48, 38, 35 | 46, 39, 111 |

The times are level. The release's first run had a contended host. The p99 of 111 ms is one run, and its cause was not looked for.
