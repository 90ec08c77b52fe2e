# What the cures for jobs that never end cost a restore

Three turns each of the sixth release (f33ba29b) and a6d00d3d, alternately, on a 32-vCPU virtual machine that ran nothing else, with the data in RAM.
A turn ran `longshore lab bench` for `even`, `busy` and `thin-path/zone` side by side, and then for `many-shards` alone, with the seeds 101 to 103. Every run passed its checks.
The host withheld 338, 94 and 4 vCPU-seconds from the release's turns, and 108, 9 and 6 from the others, so only the third pair compares fairly.

| | f33ba29b | a6d00d3d |
|---|---|---|
| `even`, floors | 1.043, 1.041, 1.061 | 1.026, 1.038, 1.046 |
| `busy`, floors | 1.309, 1.059, 1.055 | 1.057, 1.045, 1.042 |
| `busy`, clients' p99 in ms | 14,300, 307, 44 | 110, 119, 37 |
| `thin-path/zone`, floors | 1.100, 1.074, 1.085 | 1.080, 1.066, 1.082 |
| `thin-path/zone`, a node's MB | 124 to 129 | 130 to 136 |
| `many-shards`, seconds | 22.4, 20.4, 19.4 | 21.2, 18.5, 20.0 |
| `many-shards`, a coordinator's MB | 1,018 to 1,074 | 1,079 to 1,134 |
| `many-shards`, seconds to a new leader | 0.95, 0.74, 1.84 | 1.98, 1.14, 1.76 |

The times are level. Memory is up by 5 to 6% in two rows, which was not traced. The later changes to stealing, to sharing on a node that crawls, and to the balancer's choice of partners are not in these runs.
