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
which the first slice does, so it now stops there.

A handover, a snapshot, a full disk and an emptied member's commit each still finished the replay in one piece. The vote's rule now holds for all of them: only the end of a round goes on to the next slice.
A leader that replays would serve nothing, so a replica says that it replays, is handed no lead meanwhile, and stands for election last. Half of the simulation's seeds replay one entry at a time.
One that restarts in mid-replay has an ordinary backlog, and answers messages after each 4 MiB of it. That was not timed.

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

So we found no leak. The cache is empty while the first tables load, and then fills towards its bound.
The second run also missed `log_growth`, at 1.37: a log folder reached 49 MB, against the 32 MB that the figure takes as its least base.

## What filled the cache

The scenario has no reads by clients. But a leader that sizes a shard must notice if it has become small, and took each write to hide a value of 16 MiB. After 16 writes it read 4 MiB of the shard at each measurement.
A write touches only one block, so the count of blocks now shows that a shard is large. Attaches, copies and backups also read through the cache, so it now grows only as clients read. The two changes were not measured apart.

| Scale 0.03 on four cores | Fullest cache, MB | Largest process, MB | `memory_growth` | Log folder, MB | `log_growth` | All serve | The job ends |
|---|---|---|---|---|---|---|---|
| Before | 126 | 263 | 1.76 | 49 | 1.37 | | 1.045 |
| After | 17 | 166 | 1.22 | 51 | 0.71 | 0.696 | 1.055 |
| After, beside tests on the same cores, which made it load in one pass | 30 | 194 | 1.06 | 26 | 0.78 | **1.59** | **1.60** |

Nothing was changed for the logs. The folder's peak is as high as before, and came in the job's first half with this seed. By our reading it is the database's write-ahead logs and the hottest late log, so its time depends on when that shard's table opens.
At full size we expect the many cool logs to grow until the second pass, to about 300 MB and a `log_growth` of up to 0.69 / 0.5. Loading each replica once its log has 1 MiB would flatten that at this scenario's 500 writes a second.
At ten times as many it would load nearly all of them in the first pass, so it was not built.

## The starved run's failed writes

The store that makes thin files ran in the benchmark's process, with its clients. These runs at scale 0.015 shared four cores with busy loops, on a machine whose other load varied.

| Store | Busy loops | Writes that failed |
|---|---|---|
| In the clients' process | 40 | 59,664 of 69,208 |
| In its own process | 40, at a load average of 114 | **19,028** of 85,056 |
| In its own process | 60 | None of about 105,000, in the 229 s before the run was stopped |

In the first two runs no node logged a stall or a lost peer. In another run like the first, one node had received only 621 puts and answered each within 0.2 s, while `longshore put` took 0.04 to 0.11 s.
So the writes timed out inside the starved client, and the store now has its own process. The first run's 115 moves were not explained.

The second row was not traced. Its benchmark process also fell behind in printing progress, while the nodes went on. The clients need a tenth of a core, which is about all that they got.
We suspected that retries prolong such an overload, and [they did](../bugs/retry-storm.md).
