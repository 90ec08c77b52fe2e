# The classic baseline

`--policy classic` is a model of the policy of TiDB's BR on Longshore's own cluster, not BR. It should get its best count of
tokens in each row. All runs had their data in `/dev/shm`, on a shared 32-core machine, and all were verified.

## Picking the tokens

Seconds on one seed, side by side, at `--scale 0.15` (0.1 for `request-bound`) and a load average of 90 to 330.

| Scenario | 36 | 64 | 128 |
|---|---|---|---|
| `even` | 38.0 | 38.0 | **37.9** |
| `store-bound` | **122.1** | 122.4 | 122.3 |
| `request-bound` | **112.2** | 112.6 | 112.9 |
| `slow-node` | 257.8 | 257.7 | **257.5** |
| `dead-node` | **32.2** | 32.4 | 32.7 |
| `flaky-store` | 87.7 | **87.7** | 89.8 |

The count hardly matters, since 36 already fills whatever is the limit. More only draws more 503s: 205,000, 377,000 and 659,000
on `request-bound`.

## What limits it

Full scale, three new seeds each, at a load average of 130 to 350. That load may have added a few percent to `even` and `dead-node`.

| Scenario | Seconds | Time / floor | Why |
|---|---|---|---|
| `even` | 44.4, 43.5, 44.0 | 1.08 to 1.10 | The links. No table is ready before the end |
| `store-bound` | 122.9, 123.9, 123.9 | 3.05 to 3.07 | It reads three copies |
| `request-bound` | 113.3, 113.3, 113.3 | 3.12 | Three requests a file, and 1.8 million refused |
| `slow-node` | 394.3, 409.6, 420.0 | 9.4 to 10.0 | The other nodes are done after 45 s |
| `dead-node` | 47.2, 45.5, 44.3 | 1.06 to 1.13 | It finishes, because the model keeps Longshore's recovery from dead nodes and coordinators |
| `flaky-store` | 103.3, 102.6, 110.6 | 2.54 to 2.74 | It waits out stalls of 60 s |

`tallowmere` ran once, at `--scale 0.2` with 36 tokens: 333.9 s, or 3.04 times the floor, at a load average of 70 to 110. It used
9 cores, so the full size would need more than the machine has.
