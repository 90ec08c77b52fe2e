# Loading on one core

Three bottlenecks that showed only on [real machines of one core](many-machines.md).

## Streams crowded out the read-back

In the first large run everything was downloaded at 85 s, and the job ended at 102. To see why, three nodes were each pinned
to one core of a large machine, with 3.9 GB each in tmpfs, and every read-back was logged. One run each, on a busy machine.

| New requests wait | Longest read-back | Most shards in or awaiting one | Restore |
|---|---|---|---|
| Only once four shards have piled up (as it was) | 4.3 s | 5 | 11 s |
| The same, with never more than six streams | 3.4 s | 5 | 11 s |
| Beside two read-backs | 2.2 s | 3 | 12 s |
| Beside one | 1.3 s | 2 | 14 s |
| Beside two; and beside one if two requests are in flight | 1.4 s | 2 | 11 s |

Alone, a read-back took 0.5 to 0.7 s. The last rule was chosen: it keeps the pile as small as a full stop does, and leaves
the core something to do while the read-back waits. The order saves no CPU. What it buys is that a node's remaining work is
downloads, which the coordinator can see and move. It applies only to shards of 48 MiB or more for each core, so small
shards and large machines are paced as before.

Its gain at scale was not measured apart from that of [the new verdicts](../restore/false-slow-nodes.md), which came at the same time.

## The kernel took most of the core

Ten nodes restored 19.5 GB in 32 MB files, once for each variant. The figure is the whole machine's busy time for each GB
that it stored, as a mean over the ten; single machines ranged from 6.9 to 15.5 in the first row.

| Variant | CPU-s/GB | Restore |
|---|---|---|
| As it was: 128 KiB writes through the page cache | 10.4 | Stopped at 76 s |
| Aligned 1 MiB writes, and files fetched whole | 9.6 | Stopped at 76 s |
| That, with `O_DIRECT` on replicas that are not read back | 9.0 | 75 s |
| That, with `fallocate` first | 8.9 | 72 s |

The third was built. `fallocate` gained too little to tell. Dropping a loaded pack from the cache with `fadvise` was tried on
three machines, which used 10.4 to 14.8 CPU-s/GB with it and 9.2 to 15.5 without. That showed no clear gain, so it was dropped.

The experiment mixed direct and cached writes in one file, which the kernel does not keep coherent when they overlap in
time. A follower is not read back, so nothing would have noticed. The product therefore writes directly only a file of 16 MiB
or more that has a part of the pack to itself and comes in one request. Its last, unaligned bytes go through the cache after
the rest, and the usual sync covers both. A leader keeps the cache, since it reads the shard back and may send it to peers.
Small files gain nothing.

## Files in pieces were hashed from the disk

A request was sized to take two seconds, which often cut a 32 MB file in two. The second piece then had to be read again to
be hashed: 13% of the process's samples, with its share of SHA-256. Streams of 4 MB/s or more now take pieces four times as
long. Pieces still shrink towards the end of a job.

## A wrong guess about the store

`sendfile` in the emulator was expected to halve the store machines. One machine with it and one without both sent about
400 MB/s for each busy core, half of which went to the tunnel. It was dropped.
