# Conditions and batches

In a trial as an application's developer, 11 of 500 orders were claimed twice, since there was no conditional write. Loading through the client
ran at 9 to 13 MB/s, because each pair paid for a call, a log entry and a commit.

## Where a condition is tested

| Option | Outcome |
|---|---|
| In `Apply`, as etcd does | After a crash the log is replayed over newer data, so replicas would diverge. It needs the applied index stored with the data |
| On the leader, under key locks | Not built. Every plain write would take a lock, and keep it after its caller gave up, until the entry's fate was known. A lock also says nothing of entries that a new leader inherits, or of a key that is split off, written and merged back |
| On the leader, checked against the log at the moment of appending | Chosen |

The leader reads its data, and appends the write only if no entry since that read can have made the condition false. By Raft's log matching, a committed entry
follows exactly those entries. That one rule covers writes in flight, abandoned writes and inherited entries. A split, merge or fence counts as changing every key.
Plain writes pay nothing, and a condition that holds needs no round to confirm its read. One that fails is read again after such a round.

A rule of "any write to the key is a conflict" could starve a condition behind writes of the same value, such as a lease's renewals. So a write that would itself meet the condition is
no conflict. It is not enough to look at the last write to the key, because the shard may yet refuse that one. A test with 16 such writers starved nothing even without
this exception, so it was dropped for a test of the rule itself; the starvation is reasoned, not seen.

Conditions have their own call, `Commit`. As a field of `Put`, a server of the third release would have dropped one from a client in another language without a word.
The log's new command belongs to cluster version 4, the oldest that this program joins.

## Which keys stay together

| Option | Outcome |
|---|---|
| Accept any batch whose keys share a shard now | A program would work until its table split |
| A table that is never split, or a delimiter set for each table | Needs a property in the catalog, both backup formats, `import` and `export`, and any of them could lose it |
| A tag anywhere in the key, as in Redis | Shards are ranges, so a group must be a prefix |
| The prefix `{NAME}` | Existing keys have it, above all those that came from Redis, and their tables would stop splitting |
| The prefix `{{NAME}}` | Chosen. It travels with the key |

Only the planner and the search for a split key choose edges, so only they are needed for safety. But a restore divides at files, and a file that ends by size almost always ends inside a group.
So `import` and `backup` end a file at a group's start once it is three quarters full, and after any group that they had to divide.

## The bulk path

The writer deals keys to eight lanes by hash, each with one chunk of 1 MiB in flight, which keeps one key's writes in order without tracking keys. The router sorts a chunk and sends each shard
its part, which becomes one entry and one Pebble batch. A node serves a part as far as its shard reaches and says how much is left. Refusing it instead would have stopped a client with
a route from before a split for as long as the catalog was down.

The data is Debian's `Packages` 20 times: 1.27 million pairs and 1.02 GB, into one new table. Three nodes, the coordinators and the client share six cores of a quiet machine, and
three such clusters ran at once on one disk. The ranges cover three alternating runs.

| | MB/s | Servers' CPU, s | Written, GB | Largest node, MB |
|---|---|---|---|---|
| Single puts, as measured earlier on a busy machine | 9-13 | 406-590, with the client | 19 | 190 |
| The writer, nearly sorted keys | 40-43 | 133-141 | 12.5-13.1 | 250 |
| Shuffled | 36-37 | 155-160 | 13.3-14.0 | 260 |
| With [64 MiB memtables and earlier trimming of the log](conditions-and-batches-memtables.patch), nearly sorted | 76-83 | 58-64 | 7.9 | 500 |
| Shuffled | 63-65 | 81-86 | 8.6-8.7 | 480 |

The goal of 150 MB/s allows 40 s of CPU in all, and is not met. Flushes and compactions take 54% of the leader's processor time, and receiving and packing the requests 10%.
The patch is not applied, because memtables must follow a node's memory, as they [now do](client-throughput.md). After it, the two write-ahead logs on three nodes account for 6 of the 7.9 GB.

A wrong guess: that lanes, by interleaving sorted keys, add compactions. With the patch, on four busy cores, one lane took 81 and 81 s of CPU and 30 s; eight took 75 and 81 s of CPU, and 24 and 26 s.

## Checks

- Replication's simulation ran 1,500 seeds with conditional writes: 47,484 applied and 21,958 outdated, all linearizable. It catches three planted bugs within 40 seeds. It has no entries with several keys.
- Its first run failed 21 of 189 seeds, by a fault of the checker. That left out unanswered writes which nobody had read, and a condition is a read too.
- `lab chaos` has the same need, and a failed condition does not say which value it saw. Keeping every unanswered write would double the search for each, so the model lets a failed condition use one up.
- Its first seed caught each of two planted bugs: ignoring the writes in flight, and applying a batch key by key.
