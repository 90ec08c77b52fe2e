# The last comparison with the fifth release

Each row ran three times in turn with 47955238, on a 32-vCPU EPYC machine that ran nothing else, with the data in RAM and a new seed each time. None was run again.
"Waited" is how long the machine's cores waited for their host, in seconds.

## Restores

| Row | Commit | Fifth release | Now | Waited, the release; now |
|---|---|---|---|---|
| `thousand`, floors | 9fe74cf9 | Not ended after 480 s, 2.411, 2.951 | 1.468, 1.491, 1.634 | 482, 6, 33; 24, 5, 1,116 |
| Its replicas moved | | 18%, 24% | 3.5%, 3.5%, 3.9% | |
| Its nodes named | | 1, 9 | 0, 0, 0 | |
| `tallowmere`, floors | afbaaf9b | 1.069, 1.062, 1.064 | 1.057, 1.051, 1.049 | 34, 347, 32; 6, 19, 4 |
| `many-shards`, s | 670b9049 | 51.7, 31.2, 27.3 | 21.7, 21.5, 20.9 | 349, 71, 6; 9, 14, 8 |
| Its failover, s | | 4.2, 4.2, 3.3 | 1.3, 1.8, 1.2 | |
| `even`, floors | 670b9049 | 1.044, 1.029, 1.040 | 1.041, 1.029, 1.040 | The same turns |
| `busy`, floors | 670b9049 | 1.044, 1.048, 1.052 | 1.043, 1.055, 1.046 | The same turns |
| Its clients' p99 over idle, ms | | 68, 77, 44 | 34, 23, 22 | |

`even` and `busy` ran side by side. The release's first two turns of those had a contended host, so only its third compares fairly.

The third run of `thousand` on the new code is not verified: `verify` gave up on one shard after 15 s of "not the leader". Its host withheld the most, and the same error was seen once on starved cores elsewhere.
We did not find whether the shard had no leader, or the coordinator's idea of it was stale. `verify` asks only the replica that the coordinator takes for the leader.

## Processor time

This is 3bf0b0b2, in CPU-s/GB, with the release run by the same lab through `--program`. `real/commands --scale 0.4` had Debian's `Packages`, one record for each pair.

| Row | Fifth release | Now |
|---|---|---|
| `https/large` | 5.09, 3.53; the third was cut from the output | 3.08, 3.23; the same |
| `https/small` | 4.63, 4.97, 4.83 | 3.66, 4.10, 3.89 |
| The restore of `real/commands` | 4.44, 4.76, 4.46 | 4.69, 4.81, 4.83 |
| `verify` | 9.59, 10.20, 8.89 | 4.99, 4.32, 4.63 |
| `export` | 13.3, 13.5, 12.3 | 10.7, 11.1, 10.6 |
| `import` | 22.3, 23.6, 20.4 | 19.1, 21.5, 23.5 |

On four busy cores, with paths mixed into that input, `export` had been 0.61 of the release and `import` 0.65. So those gains depend on the input or the machine: probably they help most with small pairs, and these are about 800 bytes each. We did not profile this input.
The restore of real data takes under a second here, and is 8% dearer than the release's.
