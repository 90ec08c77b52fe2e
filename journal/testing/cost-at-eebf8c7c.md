# What loading during the plan, and the faster paths, cost a restore

Three turns each of the fifth release (47955238) and eebf8c7c, [as before](cost-at-fc5a6dea.md). The release's first turn had a contended host.

| | 47955238 | eebf8c7c |
|---|---|---|
| `many-shards`, seconds | 42.4, 29.3, 27.7 | 21.0, 19.9, 21.9 |
| `many-shards`, failover in seconds | 3.0, 3.5, 3.1 | 1.4, 1.4, 2.4 |
| `many-shards`, `time_left_error` | 1, 1, 1 | 0.33, 1, 0.27 |
| `even`, floors | 1.036, 1.037, 1.034 | 1.035, 1.036, 1.036 |
| `busy`, floors | 1.060, 1.055, 1.057 | 1.062, 1.057, 1.059 |
| `busy`, the clients' p99 over idle, ms | 34, 29, 37 | 25, 32, 33 |
| `busy`, store requests a file | 2.97, 2.97, 2.97 | 3.10, 3.01, 3.11 |

The three regressions at fc5a6dea are gone, but for 1 to 5% more requests in `busy`.

Two larger rows ran once, at 8e12f085, with no turn of the release:

- `thousand` had not ended after 400 s, and nodes were reporting that they could not connect. The machine's cores waited 3,300 of 13,800 s for their host. On another machine, which was quiet, it took 1.51 floors and was verified. So the first run was probably the known collapse on starved cores.
- The job of `many-shards/1m` took 257 s. The time limit ended the run in its read-back.

## Half an hour at 55 MiB/s

`dense/long` ran once, with all six nodes, their disks and the store on eight cores. **The rate did not hold, and the run does not say why not.**
It was 78 to 123 MB/s of backup for 17 minutes, where the disks allow 115, and then 22 to 87 as the standing backup stored the large tables. All eight cores were then full, so the machine was a limit too, and we stopped the run.
By then 76 GB had gone between nodes, some of it as snapshots, and nodes had several times wrongly been said not to reach the store. At `--scale 0.04` it took 1.095 floors. It needs a larger machine.

At 956021aa it ran again on 32 cores, which other work shared, and **the rate held:** 1,860 s, or 1.021 floors, with 109 to 129 MB/s in every progress line. All tables served at 0.68, and three replicas moved.
The standing backup made 38 points, and its newest was never over 78 s old. Of 926,357 requests none failed, 981 took over a second, and the longest 2.2 s. Every key was read back. So the first run had been short of cores.
The progress lines mostly named the processors as the limit, since the machine's other work kept its cores busy, although the disks set the rate.
