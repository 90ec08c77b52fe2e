# A source for each file

## The problem

[Shared downloads](shared-downloads.md) had one shape: a shard's planned leader read the store, and the other two copied from it. So
every shard depended on its leader's path. With one zone at a tenth of the others' bandwidth to the store, a restore took 3.45 times
the floor, although the other zones had every byte. One node that could not reach the store had the job refused, or held it up for ever.

## Options

| Option | Verdict |
|---|---|
| Have the coordinator move leaders off badly connected nodes | Not built. It needs a verdict on each path, and a catalog write for each shard |
| Add rules: a thin node also copies its own shards; an idle follower leaves a slow leader | Not built. The second had been tried, and read whole shards twice (1.08 copies) because the leader never learned of it |
| Let the leader hand out files to its followers | Not built. It still stops when the leader is away or behind |
| **Replicas tell each other which files they are reading and which they have** | Chosen |

A sharing node watches the other two replicas of its next ten shards. It copies a file that either has, leaves one that either is
reading, and reads any other from the store: its own shards first, then the others'. Nothing is agreed, so two may begin the same file
within one round trip. To make that rare, the leader reads a shard from the front and one follower from the back. Whoever finishes a file first supplies the other.

Three small rules complete it. A peer's claim is ignored if it reads the store at under a quarter of this node's speed, or not at all. A
request to the store that is half a second old is given up once a peer has its file. And under a rate limit or `--source peers`, a node reads
for a leader only in those two cases, since the limit is divided by the shards that each node leads.

Whether to share was still each node's own trial ([now the leader's](who-decides-to-share.md)), because sharing sends two thirds of the bytes between zones. A node that the store
fails shares at once. A node that gets under a fifth of its bytes from the store repeats the trial only once a minute, since the trial stops its copies.

## Results

Single runs on a shared 32-core machine, with a load average of 50 to 280. Each cell is the time over the floor, then the copies read from the store.

| Row | A fifth of the size | Full size | The first release |
|---|---|---|---|
| `thin-path/zone` | 1.05, 2.08 | 1.08, 2.07 | 3.45 |
| `thin-path/node` | 1.08, 2.48 | 1.09, 2.00 | Refused |
| `throttle-burst` | 1.02, 1.80; full rate after 0.1 s | 1.09, 1.62; 0.1 s | 1.31; 12 s |
| `store-bound` | 1.02, 1.01 | 1.08, 1.04 | 1.06, 1.03 |
| `request-bound` | 1.04, 1.02 | 1.11, 1.02 | 1.05, 1.02 at a fifth; 1.07, 1.02 |
| `even` | 1.03, 2.96 | 1.04, 2.96 | 1.02 |

Before events were batched, and with a scheduler that moved 86 to 341 replicas needlessly, 8-core machines gave 1.13 for `thin-path/zone`, 1.17 for
`throttle-burst` and 1.45 for `request-bound`. The first release's full-size figures are from such quiet machines, so the table does not settle whether
`store-bound` and `request-bound` have become slower.

## What failed on the way

- **Events every 10 ms, and replicas that started a third of a shard apart.** With tiny files, `request-bound` cost 177 CPU-s per GB against the first design's 108, in
  events and in small copies. And a replica that passed over another's files arrived at that one's front and read beside it, which gave 1.06 copies. Events
  every 50 ms and reading from opposite ends gave 125 CPU-s and 1.02 copies. They now leave [every 200 ms](../testing/cpu-regressions.md#shared-downloads).
- **Leaving `--source store` strict.** On four nodes the balance bound kept a refused node's work from moving, so the job never ended. A node that is cut off now
  copies under any source.
- **A new replica read the store before its peers had answered.** A hundred tiny files arrived faster than a TLS handshake. A node now gives its
  peers 200 ms to answer.
- **A peer that had restarted could supply nothing.** Its files were attached, or rewritten, and it no longer knew where each lay. A fault run
  with one node cut from the store paused for good. Storing the places would not cover rewritten shards, so such a peer downloads the shard once more, only
  for a watcher that says it cannot read the store.
- **The submit still asked every node.** It waited 42 s for the cut one and then refused the job. Now a majority is enough.

## Bursts of refusals

A store that refused everything for 4 s drove the request rate to 2 a second, and the rate needed 12 s to return, because it grows with
answers. A run of 16 refusals that lasts a second now counts as an outage and not as a limit: the rate stops falling, and three
acceptances in a row put it back where it was. Nodes go on sharing downloads for some 20 s afterwards, which costs traffic between nodes but no time.
