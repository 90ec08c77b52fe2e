# One SHA-256 for three replicas

## The problem

With no caps, a node's time went to reading back (32%), SHA-256 (31%), writing (21%) and its sockets (7%), by `perf` on a Xeon with SHA instructions.
On a real one-core machine beside clients, SHA-256 and the read-back were 18% each. The goal was a fifth less than the third release, with every check as strong.

## The roofline

CPU-s for each stored GB, on one thread of that Xeon while the machine was busy, in blocks of 128 KiB:

| Step | Cost | Replicas that need it | For each replica |
|---|---|---|---|
| Receive | 0.21 | 3 | 0.21 |
| Write to RAM, nearly all of it the kernel's new pages | 0.67 | 3 | 0.67 |
| Read back, of which Snappy is 1.0 | 2.55 | 1 | 0.85 |
| SHA-256 | 0.86 | 3, or 1 | 0.86, or 0.29 |
| HighwayHash | 0.11 | 0, or 3 | 0, or 0.11 |
| **Sum** | | | **2.59, or 2.13** |

The first two rows are shares of a profile of 3.2 CPU-s/GB. So the best that this design can do is about 18%.

## The options

| Option | Verdict |
|---|---|
| A fast checksum in the manifest | Not built. Backups of format 1 would gain nothing |
| Compare checksums at the seal | Not built. A replica would attach, and send to peers, bytes that nothing had checked, and a late replica would need the sums from the catalog |
| Two streams of SHA-256, interleaved | Not built. It needs our own assembly, for about 10% |
| Take a checksum, wait for the leader's, and hash the pack if that is late | Not built. A slow leader would cost its followers a second read of the disk |
| **Use the leader's checksum only if it is there when the file begins** | Chosen. Nothing waits, and every rejection is still made by SHA-256 |

| Checksum | CPU-s/GB | |
|---|---|---|
| XXH3-128 | 0.02 | As good against accidents. But the chain of SHA-256 digests also pins a backup against a store that lies, and XXH3 has known collisions |
| BLAKE3 | 0.18 to 0.38, in an earlier study | It needs no key, but on two thirds of the bytes and the leader's too it saves half as much, or less |
| **HighwayHash-128 with a random key** | 0.11 | It costs 3% of the whole more than XXH3 |

A late replica always finds the fingerprints ready. The other follower loads beside its leader, and would begin each file too soon. So it lets other shards pass, its own
among them, and each node gets a little ahead on the shards that it leads. That is bounded, since a replica that stands still at the head of its queue looks like a slow node.

## What it gains

`uncapped/ram` on the busy machine, in CPU-s/GB. No quiet machine was free.

| Bytes that may pass a shard | Scale | Before | After |
|---|---|---|---|
| Any, while the processor is the limit | 0.2 | 3.20, just before this work | 2.60 |
| Four times its own | 0.25 | 2.98, 3.14, 2.91, the third release | 2.70, 2.87, 2.67 |
| **That, or a second's worth** | 0.4 | 2.86, 2.94, 2.89, the third release | 2.43, 2.53, 2.29 |

With the second bound, a profile still had SHA-256 at 18%, as if over half of the replicas computed it: at a gigabyte a second, four shards are in flight anyway. **The goal of a fifth is missed in two runs of three.**
`weak/small`, one run of each side by side, went from 5.45 to 5.05 CPU-s/GB and from 1.126 to 1.137 floors.

## The read-back: nothing gained

It already decodes blocks itself, with only Pebble's block iterator. One file of 32 MB, best of 15, three times in turn:

| Change by itself | CPU-s/GB |
|---|---|
| None | 2.48 to 2.59 |
| Write each pair's head over the value before it, and hash in place with no copy | 2.54 to 2.57 |
| Lay out 8 KiB of pairs, then compare and hash them in a second loop | 2.68 to 2.75 |
| `s2.Decode` for Snappy | 1.03 against 1.01, for that step |

**A wrong guess:** that the 14% in `memmove` was the copying. It did not go with the copy, so it is probably the branches on each pair's length, which the hash then mispredicts instead.
Decoding columns without Pebble's iterator could save a tenth of the read-back at most, and would no longer check the path that clients read by.

## Writes: left as they were

On the real machine, writes through the page cache took 15% of the node's time, and direct ones under 3%. Leaders need the cache for the read-back. Followers could write small
files directly if each began on a sector, but every file would then be one request to the disk, and its footer would be read back from there. That was not tried.
