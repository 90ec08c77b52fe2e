# Keeping late replicas' logs short, and their replay out of clients' way

A [late replica](early-open.md) keeps every write until it has loaded, perhaps for hours. Limits and a replay in slices were built, but never run under steady writes.
All figures here are single runs of real processes, on 32 cores at a load average of 50 to 320.

## The limit

Three nodes had disks of 2 GiB, so each one's late logs were limited to 34 MB. They restored 600 MB in 150 tables, under a rate limit that made the job last a minute.
Clients put 200 values of 32 KiB a second into the open tables, uniformly. `node_late_log_bytes` was read twice a second on one node.

| Design | `repair limit` | Peak, MB | All serve, s | The job ends, s |
|---|---|---|---|---|
| A long log asks for a snapshot | None | 42 | 42 | 55 |
| The same, with one ready copy and Zipf writes | None | 40 | 22 | 59 |
| A long log asks for a snapshot | 300 kB/s | **78**, rising until the second pass | 41 | 62 |
| It loads next from the backup at half the limit, and asks for a snapshot at the limit | 300 kB/s | 25 | **53** | 61 |

With snapshots alone, nothing made busy shards load first, and a limit on repair removed the bound. Loading them first holds it, but takes from the first pass. In the runs with snapshots that cost is hidden,
because snapshots do not count against the job's rate limit. Half the limit delayed tables for no need, so the product loads first at the limit, and asks for a snapshot at one and a half times it. That pair was not timed.

Rejected: cutting a late replica's log. With one ready copy it is the second copy of every write, and with two it is what `recover --shard` needs. Refusing writes would turn a cost in disk space into an outage.

## The replay

One shard took 85,000 puts of a few bytes, a log of 14 MB. Its other follower was killed, so that every write needed the late replica, which was then loaded.

| Change, each added to those above | The slowest put during the fill |
|---|---|
| Slices of 4 MiB | 2.8 s |
| Slices of 128 KiB | 1.5 to 1.8 s in six runs. Three more failed, and in the one that was traced a put waited 30 s |
| A replica that knows no leader does not finish its replay in one piece to learn of a commit | 1.9 to 2.1 s in three runs |
| One scan reads a run of entries, since the log database has almost no cache | 2.0 s |
| A replica that replays does not collect the keys of its unapplied entries | 0.07, 0.10 and 0.14 s |

A replay starts a new Raft node, which knows no leader. Such a follower prepares to serve reads without one, by reading all that it has not applied: here the whole log.
If a message then arrived with a later commit, all slices ran in one piece, no message named the leader, and each slice read the whole log again.

We first blamed the size of the slices, and then the cost of reading an entry. Neither was the cause, and the gain of each alone is unknown. The simulation has short logs and no cost for reading, so it could not show this. The tests in `logonly_test.go` block a replay in its first and last slices instead.

One of them showed that a vote still waited for the whole replay, because a replica did all its pending work before it took a request for one. It needs only to send its earlier answers and store its vote,
which the first slice does, so it now stops there. By our reading, three cases still finish the replay in one piece: a handover to that replica, a snapshot that arrives for it, and a full disk.

## At a seventh of full density

`lab bench dense/slow --scale 0.15` put 108 GB on each of six nodes in 864 s, beside 430,000 writes. It ran before the changes to the replay.
Every table served at 0.686 of the floor and the job ended at 1.048, with no client error. A node's late logs peaked at 30 MB, and its log folder at 76 MB, in the first half.
Memory was not flat: its peak of 1.2 GB was 3.2 times that of the first half. The block cache may grow to 1 GB there, and we guessed that it had.

## Where the memory goes

Nodes now report what their block cache holds, and the scenario gives memory outside it. Its goal still counts the cache, and is still missed. Two runs had four cores for everything.
The first shared them at a load average of 180 and was starved: it ended at 1.47 times the floor, moved 115 replicas, and 21,075 writes failed. The second ended at 1.045, with no error.

| Scale | The cache may hold, MB | The fullest, MB | Largest process, MB | `memory_growth` | Outside the cache: peak, MB | Its growth |
|---|---|---|---|---|---|---|
| 0.015, starved | 338 | 296 | 445 | 2.11 | 181 | **1.48** |
| 0.03 | 675 | 126 | 263 | 1.76 | 153 | 1.21 |

| One node of the second run, MB | Resident | Block cache | Outside it | Go's heap, with garbage | Goroutines |
|---|---|---|---|---|---|
| After 24 s | 102 | 0 | 102 | 10 | 256 |
| After 80 s | 124 | 17 | 107 | 17 | 228 |
| After 135 s | 183 | 57 | 126 | 19 | 203 |
| At the end, after 172 s | 228 | 116 | 112 | 12 | 158 |

So we found no leak. The cache is empty while the first tables load, and then fills towards its bound. We did not trace which reads fill it, or repeat the run at 0.15.
The second run also missed `log_growth`, at 1.37: a log folder reached 49 MB, against the 32 MB that the figure takes as its least base.
