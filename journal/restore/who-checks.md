# Which replica hashes and reads back

## The problem

The planned leader computed a shard's SHA-256 and read it back, however full its core was. On real one-core machines that was 3% and 7% of the core, and
its pack must also go through the page cache. The slowest machines had no idle time, while the fastest had a quarter. A follower that loaded beside its leader
hashed too, unless it put the shard off, so each byte was hashed 1.2 to 1.4 times.

## The options

| Option | Verdict |
|---|---|
| The coordinator names a checker from the nodes' reports | Not built. It takes a catalog write for each shard and a new cluster version, and decides long before the download |
| Move the planned leader, as `shiftLeads` does between zones | Not built. Leads must be even again when the job ends, which bounds it at 0.6 of the mean |
| The replica that gets there first checks | Half of the answer. It needs no measurement, but moves keep the nodes level, so a slow one is first nearly as often |
| The others put the shard off until the fingerprints come | The old way. A slow node skips ahead to shards that nobody has begun, and tables open out of order |
| **Replicas claim a shard from each other, the further ahead the more idle time they measure. The others' files wait for the fingerprints** | Chosen |

A node claims what it will begin within a second, and up to three shards more as its spare time goes from 0 to 30%. Spare time is the idle share of its cores, or
what it leaves of its cgroup's quota if that is less. So tunnels and the host count, and nothing asks what kind of processor it has. A claim is never taken back, and moves no data,
so there is nothing to flap.

The claim carries the fingerprints' key. A replica that loads beside the checker takes only the fingerprint, and compares when the checker's download has ended. The seal needed
that download anyway. [The earlier entry](one-sha-256.md) turned this down because a slow leader would cost a second read. Now a replica reads its pack again only if the checker
is moved or fails, a peer wants its files, or it has had nothing to fetch for 2 s.

The seal is unchanged: it takes any replica's read-back. The planned leader reads back unless it knows of a claim, and repeats its own while the shard stays unsealed, which finds
a checker that has restarted. A leader of an earlier release answers 404 and keeps its shards. A restore on five nodes of the sixth release and four new ones succeeded, and the new ones read back 0.46 of the bytes.

## What it gains

Nine real nodes with CPU quotas of 0.11, 0.22 and 0.33 cores, tunnels, disks capped at 16 MB/s, 2.4 GB in shards of 50 MB, clients, and `--source store`. The machine's load was 50 to 170, so
its cores were never idle, and these builds took spare time from the quota alone. Runs are in turn.

| | Before | After |
|---|---|---|
| SHA-256, times the backup | 1.30, 1.24, 1.28 | 1.04, 1.01, 1.03 |
| Read back, times the backup | 1.01 | 1.01 |
| GB hashed by the slowest three nodes, which had 0% to spare | 0.75, 0.75, 0.80 | 0.32, 0.27, 0.42 |
| GB read back by them | 0.61, 0.71, 0.61 | 0.32, 0.27, 0.37 |
| Seconds until all tables opened | 58, 53, 52 | 52, 53, 42 |
| Seconds until the job ended | 75, 72, 68 | 63, 62, 62 |
| Clients' p99 in ms, all on one shard | 398, 376, 412 | **518, 470, 457** |
| The same, in later runs with clients on all nodes | 343, 278, 356 | 278, 408, 281 |

In those later runs the slowest nodes read back 0.55, 0.46 and 0.55 GB, against 0.79, 0.69 and 0.69, and tables opened after 42, 38 and 39 s, against 42, 44 and 42.
We did not find why the one shard's clients waited longer. Our guess is that its nodes had been idler before.

**A slow node still checks a third to a half of its first pass here.** Some shards have no fast replica in that pass, and for its first shard or two, of eleven, no node has measured anything.
What is hashed twice is mostly the files that begin while a claim or a request for fingerprints is on its way, at the start and after a move.

By itself, with spare time at zero everywhere, the change took SHA-256 from 1.34 and 1.40 times to 1.02 and 1.03, and the slowest nodes' read-backs from 0.61 GB twice to 0.61 and 0.37.

## What it does not do

- **It hardly prefers processors with SHA instructions.** With those turned off on four of nine equal nodes, the four hashed 285 MB each and the rest 287, in one run. The difference is about 5% of
  a node's time, or half a shard of reach.
- **It relieves a zone that has lost nodes less well than moving leads did, if every core is full.** [With claims in the simulation](claims-in-the-simulation.patch) and no `shiftLeads`, six seeds of
  `processorBound` ended at 1.090 floors against 1.073, and moved 13% against 15%. That model leaves out the double hashing, and spare time. Letting a partner with less time left take the claim over gave 1.073 and 12%,
  and is the next thing to build; giving the leader more reach gave nothing. Until then `shiftLeads` and its model stay, though they now matter only for small shards and earlier releases.

## The read-back itself

CPU-s for each stored GB on one core of a busy Xeon, without cgo, best of 10 to 25:

| Files | Cost | Of which decompression | Roofline: reading, checksums, decompression and XXH3 |
|---|---|---|---|
| Generated, 420 kB, Snappy | 1.8 to 2.3 | 35% | 1.1 to 1.4, by the profile's shares |
| Debian's packages, 480 kB, Zstandard | 4.8 | 81% | 4.3 |
| Tiny, 5 kB | 24 to 33 µs a file | | Opening is two thirds, mostly Pebble's decoding of properties |

| Change | Gain |
|---|---|
| **Open a file with one read, where it took four** | Tiny files: from 28, 24 and 33 µs to 22, 23 and 28. Larger ones: within the noise |
| [A Snappy decoder without branches](branchless-snappy.patch) | None: 0.82 against the library's 0.73, and 2.07 against 1.92 on real text. Bounds checks and spills cost what the branches had. Assembly might save 0.7% of a core, for old backups only |
| Skip Zstandard's own checksum, 4.5% | Not built. A client's read would check what the read-back had not |

Fingerprints stay as they are: HighwayHash is 0.9% of a real machine's core.
