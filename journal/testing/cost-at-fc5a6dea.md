# What sleeping shards, counted links and patches cost a restore

Three turns each of the fifth release (47955238) and fc5a6dea, alternately, on a 32-vCPU virtual machine that ran nothing else, with the data in RAM.
A turn ran `longshore lab bench ROW --seed 1` for `many-shards` alone, and then for `even` and `busy` side by side.

| | 47955238 | fc5a6dea |
|---|---|---|
| `many-shards`, seconds | 38.6, 29.0, 28.2 | 28.2, 26.6, 26.9 |
| `many-shards`, failover in seconds | 3.5, 2.9, 3.3 | 3.5, 3.6, 3.8 |
| `many-shards`, `time_left_error` | 1, 1, 1 | 88, 8.8, 3.1 |
| `even`, floors | 1.037, 1.035, 1.034 | 1.036, 1.037, 1.037 |
| `busy`, floors | 1.059, 1.053, 1.056 | 1.061, 1.057, 1.057 |
| `busy`, store requests per file | 2.98, 2.97, 2.98 | 3.75, 4.03, 3.93 |
| `busy`, clients' p99 over the greater of twice the idle one and that plus 10 ms | 4.2, 2.6, 3.7 | |
| `busy`, clients' p99 less the idle one, in ms | | 30, 46, 45 |

The restores' times are level, or a little better with many shards. The release's first run had a contended host.
The two versions report the clients' tail differently. With an idle p99 of about 5 ms they are level, and both miss their goal when `even` runs beside them.

Three figures are worse, and their causes were not looked for: failover by about 0.3 s, the store's requests under `busy` by 32%, and the forecast of the time left with many shards.
The requests were [traced later](../restore/foreign-delay.md#requests-at-the-start).
