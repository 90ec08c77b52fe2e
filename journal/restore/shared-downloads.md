# Direct, shared or adaptive downloads

## The problem

If every replica reads the store, the store sends three copies and answers three requests per file. When the store is the
limit, that is three times the floor, and the first loader measured 3.0 x on both `store-bound` and `request-bound`. If
replicas always share one download, two thirds of the bytes cross between zones, which costs money, and each shard waits
on its leader.

TiDB BR, FoundationDB's bulk load and ScyllaDB's tablet restore download on every replica. CockroachDB reads once and
replicates through Raft. From what we read, none of them chooses at run time.

## Telling a full store from a full link

A store that limits requests says so with 503s, and the node then shares at once. A store that limits bandwidth says
nothing: to one node it looks exactly like a slow link. The options were:

| Option | Verdict |
|---|---|
| Let the coordinator compare nodes' rates | Not built. Equal rates fit both causes |
| Time a ping to a peer under load | Not built. A link with fair queueing delays no ping |
| Pull filler bytes from a peer | Not built. It wastes a full link, and misses a slow disk or CPU |
| Try sharing, and see whether more bytes arrive in all | Chosen |

A trial has two halves, and both fetch only bytes that are needed anyway. First the node reads the store alone,
until the rate stops rising. Then it fetches its own shards and copies the others. If the
total rises by 30%, it goes on sharing. On `store-bound` most nodes decided about a second after the start, and the last
within three. Trials repeat at growing intervals. None is made near the end, while the store gives what the link is known
to carry, or while requests spend most of their time on the local disk and CPU.

The leader [now makes the trial](who-decides-to-share.md), for the whole job. How it shares has since [changed](file-sources.md); this is the first design.
A copy is one HTTP request for all of a shard's missing files. The leader sends each file once it has checked it, and the
follower checks it again. A copy takes nothing from the budget. Nothing is served after the seal, since by then every
replica has everything.

## Measurements

The method and the machine are those of download-pacing.md. Each cell is the time as a multiple of the floor, then the
copies that the store sent. Adaptive is the worst of three runs; the others are single runs.

| Row | Direct | Shared | Adaptive |
|---|---|---|---|
| `even` | 1.02, 3.00 | 1.05, 1.00 | 1.03, 2.99 |
| seconds until half the tables | 2.0 | 15.6 | 3.2 |
| `store-bound` | 3.01, 3.00 | 1.03, 1.00 | 1.04, 1.02 |
| `request-bound` | 3.06, 3.02 | 1.04, 1.02 | 1.05, 1.02 |

Adaptive is within about 1% of the better choice on each row. On `even` its trials moved 0.4% of the bytes between nodes.
Always sharing is nearly as fast there, but moves two thirds of them, and its early tables wait behind eight copies.

The direct run of `store-bound` restored every key but failed the tight balance check. A node that may not try sharing
cannot learn that the store is the limit, so the coordinator took unequal parts of the store for slow nodes and made 78
moves. That remains so with `--source store` behind a full store.

With no caps but a 30 ms store and tiny files, the window's 256 requests are the limit, and nodes share since that is
faster.

## What failed on the way

- **Believing any trial that showed no gain.** A node that is ahead of its leaders gets little from them, whatever its
  link could carry. It then went direct, which kept it ahead. `store-bound` read 1.23 copies and took 1.24 x the floor.
  A failed trial now counts only if peers had more to send. With that, and no second trial once a node has no shard of its
  own left, it read 1.01 copies and took 1.03 x.
- **Leaving a leader that downloads four times slower than oneself.** With 30 nodes, some won several times their part of
  the store, ran out of their own shards, judged their leaders slow and fetched those shards again: 1.08 copies, 1.12 x.
  The rule could not help in any case, as a shard is not sealed without its leader; replacing that is the coordinator's
  job. Now only a silent peer, or one that has the files and sends them slowly, is left, and a node starts only among its
  first ten unfinished shards, which hands the store back to those behind: 1.02 copies, 1.07 x.
- **Judging nodes by their rate while they share.** A follower's rate is its leaders'. With no slow node, the coordinator
  made 213 and 249 moves among about 300 replicas. Nodes now say when they are waiting for others, and are not moved then.
- **Fetching a node's own shards first while measuring**, to give its followers something to copy. The verdict did not need
  it, and it held up the first tables: half of `even`'s took 7.0 s against 3.0 and 3.4 without, in runs side by side at a
  load of 300. The table above was measured before this change. After it, `store-bound` read 1.02 copies in two runs.
- **Waiting for a copy to end.** A leader that was paused after its last file, but before the end of its answer, held its
  follower for ever, since nothing watched a complete download. An end-to-end test with paused processes found it.
- **Dividing a rate limit by bytes left.** Nodes that only had copying left kept parts that they could not use, and the
  last tenth ran at half the limit. Nodes now report the bytes that they expect to copy.
