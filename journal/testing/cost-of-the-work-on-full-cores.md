# The lab's rows after the work on full cores

Did [that work](../scale/full-cores.md) slow other rows? Each ran in turn with the sixth release, at full size, on 32 vCPUs with the data in RAM. Figures are floors, in the order of the runs. A † marks a turn from which the host withheld much processor time.

| Row | How | Sixth release | Now |
|---|---|---|---|
| `busy` | Alone, at c51c87bb | 1.058, 1.066, 1.053 | 1.044, 1.037, 1.045 |
| Its p99 over idle | | 9, 20, 166 ms | 6, 5, 9 ms |
| `busy` | Beside `thin-path/node`, at 6711ee04 | 1.050, 1.046 | 1.046, 1.552† |
| Its p99 | | 44, 34 ms | 85 ms, 14.6 s† |
| `thin-path/node` | The same turns | 1.060, 1.060 | 1.042, 1.059† |
| `weak/fleet` | Alone, at 6711ee04 | 2.738, 1.424, 1.823† | 1.134, 1.431† |
| `many-shards` | Alone, at f9768f9a | 21.9†, 19.8, 23.0 s | 19.8, 21.8, 20.7 s |
| `even` | Five rows side by side, each on 5 to 10 vCPUs, at f9768f9a | 1.249†, 1.050, 1.081 | 1.038, 1.032, 1.046 |
| `busy` | The same | 1.569†, 1.180, 1.267 | 1.152, 1.126, 1.116 |
| `store-bound` | The same | 1.155†, 1.076, 1.085 | 1.081, 1.056, 1.065 |
| `thin-path/zone` | The same | 1.867†, 1.154, 1.181 | 1.214, 1.151, 1.150 |
| `thin-path/node` | The same | 1.566†, 1.125, 1.132 | 1.191, 1.170, 1.157 |

- The rows that ran five at once were short of processors, so they compare the builds and are not those rows' figures. There `thin-path/node` was 3% slower; with enough cores it was not.
- The p99 of 85 ms looked like a loss, so `busy` ran again alone, where it was none. In the run of 1.552 the host withheld 2,109 vCPU-seconds, and 2,587 requests failed. Its keys were right.
- `weak/fleet` misses its goal of 1.10. In the run of 1.134, nodes used 87% of their quotas: fast ones reach the balance bound, and then idle. It moved 14.8% of the replicas, and took nothing from peers. A third run did not start in time.
- Two of the release's runs of `weak/fleet` were not verified, since a shard was still electing. Its first was the machine's first, and probably paid for untouched memory. Every other run was verified.
- Not run: `tallowmere`, `thousand`, `many-shards/1m`, `busy/hot`, `busy/fifo`, and the rows of processor time and memory.
