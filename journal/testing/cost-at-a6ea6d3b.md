# The main rows after the last fixes

Three turns each of the sixth release (f33ba29b) and a later commit, alternately, on a 32-vCPU virtual machine that ran nothing else, with the data in RAM.
At 050405f8, a turn ran `even` and `busy` side by side and then `many-shards`, with the seeds 401 to 403. At a6ea6d3b it ran `tallowmere` and then `weak/fleet`, with 411 to 413.
The host withheld 284, 28 and 8 vCPU-seconds from the release's first three turns, and 107, 28 and 11 from the others. In the second three it withheld 207, 122 and 19, against 29, 71 and 31. So the first pair of each flatters the later commit.

| | f33ba29b | Later |
|---|---|---|
| `even`, floors | 1.046, 1.036, 1.028 | 1.037, 1.034, 1.021 |
| `busy`, floors | 1.076, 1.051, 1.054 | 1.063, 1.042, 1.043 |
| Its clients' p99 over idle, ms | 934, 31, 53 | 78, 28, 34 |
| `many-shards`, s | 23.9, 20.9, 20.6 | 21.7, 20.9, 21.4 |
| Its CPU-seconds for each GB | 657, 587, 588 | 651, 628, 624 |
| Its failover, s | 3.0, 1.0, 2.0 | 2.1, 1.2, 1.1 |
| `tallowmere`, floors | 1.055, 1.054, 1.047 | 1.050, 1.048, 1.041 |
| Its coordinator's memory, MB | 392, 395, 386 | 417, 405, 411 |
| `weak/fleet`, floors | 1.286, 1.245, 1.223 | failed, 1.121, 1.103 |
| Its clients' p99, ms | 290, 257, 244 | 283, 274, 338 |
| Its nodes' memory, MB | 237, 239, 242 | 213, 191, 188 |

No request failed. Only `weak/fleet` is clearly faster. The coordinator's memory is up to 6% higher with many tables or shards, which was not traced.

**The failed run** ended after 42 s with every key right, but one of its 24 nodes led no shard, where the least allowed was 6. [The likely cause](../bugs/late-node-leads-nothing-unnamed.md) has since been fixed.
