# Pacing from just above the capacity

**Built, but not adopted:** the whole design has not been timed on a quiet machine. [Its code](pacing-from-above.patch) includes a simulation of a node's disk, link and processor.
The last section is about two changes that were adopted.

## The problem

[The governor](weak-machines.md) holds work under the capacity, so it must know that exactly, and saturates the disk for seconds to measure it. Puts' p99 in the `weak` rows is that of the measurement.

## The design

Work runs at 1.1 times what the resource has lately delivered. Once an operation has queued for 10 ms, it drops to a quarter of that, and does not make up the time. A rough rate is then enough, for disks and links alike.
An operation's age is counted in polls of a timer, which a busy processor does not inflate.

## Fixed rates, in place of the governor

Eight variants ran side by side on a quiet machine, on disks of 57.7 MB/s. Cells give the time over the floor, and puts' p99 in ms.

| Rate in MB/s | `weak/small`, one run | `weak/large`, two |
|---|---|---|
| 55.4, never standing back, and making up 50 ms as now | 1.119; 156 | 1.102, 1.111; 153, 152 |
| 55.4, standing back, and making up 150 ms of other lost turns | 1.094; 149 | 1.078, 1.065; 145, 149 |
| 63, likewise | 1.055; 179 | 1.045, 1.057; 158, 172 |
| 63, making up 50 ms | 1.066; 169 | 1.066, 1.048; 158, 165 |
| 63, standing back after 5 ms | 1.089; 144 | 1.064, 1.069; 154, 153 |

So the measurement is nearly the whole miss, and a rate 9% too high costs little. The machine's first round was worse in every variant shown in its output: 1.44 to 1.50 and 248 to 312 ms, at twice the CPU, probably in untouched memory.

## What went wrong with the governor

| Trial | Result |
|---|---|
| Simulated volume that refills every 100 ms | All of its capacity, with waits of 35 ms at p99, or about 45 on a contested core; 98 with no pacing |
| Simulated link | 93%, and 34 ms against 132. Backing off to 0.9 of the delivered rate, without standing back, gave 91% and 56 to 96 ms |
| Simulated disk with no burst, on a contested core | 63%, against 79% with no pacing. **Open** |
| Other delay makes the rate fall without end | Lifting the limit after a fall of a tenth, with more headroom, keeps a stalling volume at 96% or more. Extra headroom for the first 2 s gained little and cost 8 ms |
| `weak/small`, once, at a load of 80 | 1.077; 303 ms |
| `disk/busy/repair` at half size, once, beside the present governor on four overloaded cores | Puts' p99 of 179 ms against 384, but **5.4 floors against 3.2**. Busy peers made uncapped links seem full at 7 MB/s, and rare late round trips then kept the rate from growing |

The patch ignores such rare delay on a link, and grows faster. That has not been checked on the row, and one simulated test now fails narrowly (53.5 ms against 50). Ignoring it on disks too raised the contested waits to 54 to 68 ms.

## Fewer operations

In `disk/iops` at a fifth of its size, a node made 1,319 bulk writes and about 500 syncs. It had become slower than the third release, probably because a late sync brings the disk's next test write forward: there were 24, against 9.

| One run each, side by side on a busy machine | Over the floor |
|---|---|
| The third release, under `strace`, where the next row took 1.44 | 1.39 |
| Before | 1.42 |
| A pack skips the sync of its folder if one has succeeded that began after the pack was created | 1.36 |
| And chunks of 1 MiB, which are now used while there are no clients | 1.16 |

The larger chunks gain nothing on a volume that counts each 256 KiB as an operation.
