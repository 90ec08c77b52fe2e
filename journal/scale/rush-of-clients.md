# Applications that ask whether their tables are back

## The problem

With 64,000 tables, 150 clients that listed them every 5 s kept every table of another restore shut. A listing took the
leader's lock for reading once for each 2,048 tables, and Go lets all waiting readers in before the next writer, so every step of the
leader's loop queued behind 150 chunks. A listing with a pattern also visited every name. And one client that retried a hidden table
sent 42,000 look-ups in 5 s, because nothing may cache that answer: once a table is reported, no node may say `being restored`.

## Options

| Option | Why not, or why |
|---|---|
| Cache "hidden" on nodes and clients for a moment | Breaks that promise |
| Let the leader hold each waiter's call | Its memory and connections grow with the clients |
| Have each node send its waiters' names in one call, several times a second | Fewer calls, but the leader's work still grows with the waiters |
| Push the table list to every node, always | A million tables on a thousand nodes, whether or not anyone asks |
| A node that is asked keeps a copy, and updates it with one call for all the questions that have gathered | Chosen. The call begins after the questions arrived, so no answer is stale, and the same copy serves waits, listings and retries |

The leader answers its own listings from the same kind of snapshot, which it makes from the names that have changed. It holds the lock
only to take that set. A pattern's fixed beginning bounds the part of the list that is visited.

Budgets are by role, so that applications cannot crowd out an operator. A listing is charged in full when it is admitted, and may
overdraw the budget, so no list is too long to be served. Refused callers get times 2 ms apart, which keeps refusing them cheap.

## What each step gave

`lab bench herd` is 150 nodes on 2 MB/s links, 64,000 tables and 1,000 clients. Full-size runs had an idle 32-core machine. Runs at a fifth
of the size were on a busy one, and were made once each.

| Version | Size | Restore | Slowest wait | Peak on a node |
|---|---|---|---|---|
| No clients (`tallowmere`) | Full | 117.1 s, 116.9 s | | 175 MB |
| Go clients that the leader refuses take their listings to nodes | Full | 147.1 s | 36.7 s | 760 MB |
| They wait for the leader instead | A fifth | 114.4 s | 4.7 s | 166 MB |
| Expected times travel apart from the tables | A fifth | 114.0 s | 1.16 s | 167 MB |
| The feed is compressed, and waiters' copies lack the figures | Full | 116.7 s, 117.5 s, 115.7 s | 0.9 s, 3.9 s, 2.2 s | 209 to 227 MB |

- **Spreading listings over nodes was the wrong guess.** A node's link is what the restore needs. Sixteen nodes filled theirs with
  listings, seven nodes were named as slow, and waits shared a connection with the listing ahead of them. Nodes still serve listings to
  whoever asks, at a tenth of the leader's rate. The price is that most of the herd's listings are refused: about 800 were served and 4,900
  given up after 15 s. They ask for 13 million rows a second.
- **Estimates change more than tables do.** With the expected time in each table's row, 12,800 tables made 120,000 changes, although
  a time was only resent after moving by a tenth. Times are now sent by range of table ids.
- **The first copy can set the slowest wait,** as tables begin to open two seconds after they are named. A row is about 50 bytes, 12.3 with zstd,
  and 3.0 without its size and checksum, which waiters do not need.

The restore's goal, 1.05 times the run without clients, is met. The goal that every waiter learns within a second was met in one run of
three; the medians were 0.14, 0.64 and 0.13 s. The cause of the slow ones is not established. The machine was 75 to 84% busy, and in the
worst run it also waited five times as long for its host's processors. The feed shares each node's 2 MB/s link with the downloads.
The clients cost the leader 0.6 of a core more.

## A wait must notice a cancel

A cancel keeps a job's ready tables and removes the rest, so afterwards everything that a wildcard matches is ready. At first a wait
remembered one restoring table, by name, within one call. In about 2 of 100 random cancels it succeeded with tables missing: the remembered
table opened and the others were removed between two snapshots. A new table with the old name, or a repeat at another node, could hide a cancel too.

| Option | Why not, or why |
|---|---|
| Fail if the count of matching tables falls | A new table hides a lost one, and dropping an unrelated ready table fails the wait |
| Remember the job, and fail if it is cancelled | Fails a wait whose own tables had all opened |
| Keep the names that cancels removed in the catalog | Stores up to a million names for each cancel, and still needs to know when the wait began |
| Remember the ids of all the restoring tables, and hand them to the caller | Chosen. Ids are never reused, and a job's are consecutive, so most sets are one range |

A node returns the set whenever it has a table that the caller does not know of, which usually costs one more call for each wait.
The caller's set is not updated as tables open. So a wait that reconnects also fails if one of its tables opened and was then dropped or renamed.

## Ten thousand waiters

Ten thousand clients, each with connections of its own, waited for one table on 16 nodes of a busy machine. The leader went from 0.04 to
0.12 of a core and from 62 to 66 MB. That is the cost of the 16 nodes' five calls a second, and is the same for any number of waiters. All
returned within 0.5 s of the table's creation.

Each client also costs the leader one connection, about 3 ms of processor time, to learn which nodes to ask. At first that connection
stayed open, and the leader spent 1.3 cores and 314 MB before all the clients had even started. It is now closed at once.
