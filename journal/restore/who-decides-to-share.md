# Who decides whether replicas share downloads

## The problem

[Each node made its own trials](shared-downloads.md), from samples of 300 ms. On 150 one-core machines they decided 277 times that the store was the limit, while it was over
half idle. A read-back holds requests to the store back, but not copies, so a trial compared a throttled store with unthrottled peers. Each such verdict gave late replicas up to
snapshots for good: 12 to 20% of the bytes came from peers, and the job's tail was up to 69 s.

## The two designs

**Trials on each node, mended.** A verdict gives no replica up, a read-back counts as the node's own limit, and sharing must beat the store's best sample.
On 45 real machines that took 1.29 and 1.52 floors against 1.48 and 2.18, and still sent 7 and 24 GB between nodes. [trials-on-each-node.patch](trials-on-each-node.patch) puts it back, against 40b6e81a.

**The leader decides,** which we kept. A node shares by itself only while the store refuses it or cannot be reached. Otherwise it reports what it has received, and for how long
it has waited with an idle disk and processor, by its own clock. `schedule.Chooser` takes a sample for each round of reports, about 400 ms.

| Question | Rule |
|---|---|
| When is a trial made? | Only while nodes wait for 70% of their time, or for half of it over 5 s. Weak nodes wait for 25 to 35%, so they get none. Behind a full store they wait for 80 to 90% |
| What proves that the store is the limit? | Copies come on top: the job's rate rises by a quarter, in four more samples than speak against. Where copies only displace the store's bytes, two samples end the trial |
| A zone with a thin path | It is a gain if the slowest zone's rate rises. If the median zone's does not, only the thin ones share |
| A limit that appears | A new trial once the last one's rate would have counted as a gain for 3 s, or as a twofold one for 1 s; otherwise after 1, 3, 9 and 15 minutes |
| A limit that lifts, or a false verdict | After 5, 15, 45 and 120 s the copies pause while the store is measured. Nodes go on reading their own parts, so that wastes nothing |
| Sharing makes the nodes the limit | While the store is under 75% of its rate, and the gain was less than twofold, nodes with nothing to read also read files that peers have |
| Late replicas of sealed shards | They ask for snapshots only after a twofold gain, which two trials found or which sets a zone apart |
| A store that crawls after the last seal | No trial is possible. After 15 s under a tenth of the job's best rate, on most nodes, late replicas ask for snapshots for 30 s |
| A new leader | Nodes keep their verdict until it decides. It takes the verdict from the first report, and checks it after 5 s |
| In mid-upgrade | An older node ignores the order and makes its own trials, and is left out of the sums. Under an older leader, a newer node shares only when refused, so a store that limits only bandwidth may send up to three copies |

Passes can still be mixed, since a refused node, a thin zone and an older node each load in one pass by themselves.

## Measurements

On 45 real machines the leader made no trial, and no bytes came from peers. The job took 1.06 floors, with 2 s from 90% of the machines to the last. That build had other changes too.
Behind full stores they shared after 4 s, read 1.01 copies, and took 204 s against a floor of 173, with full cores.

Lab rows ran side by side on a quiet machine of 32 cores, at a half to a fifth of their size. Cells are floors, for three runs in turn. The release's first run had a busy host.

| Row | f33ba29b | The leader decides |
|---|---|---|
| `store-bound` | 1.099, 1.057, 1.061 | 1.034, 1.056, 1.031 |
| `first/store-bound` | 1.095, 1.049, 1.058 | 1.038, 1.028, 1.022 |
| `request-bound` | 1.204, 1.107, 1.115 | 1.053, 1.041, 1.053 |
| `throttle-burst` | 1.080, 0.982, 1.021 | 0.978, 0.965, 0.972 |
| `thin-path/zone` | 1.28, 1.059, 1.063 | 1.056, 1.050, 1.054 |
| `thin-path/node` | 1.26, 1.080, 1.070 | 1.110, 1.104, 1.098, before the last fix below |
| `even` | 1.173, 1.045, 1.036 | 1.026, 1.030, 1.030 |

The two designs then ran in turn likewise, at half size, with all the fixes below:

| Row | Trials, mended | The leader decides |
|---|---|---|
| `store-bound` | 1.130, 1.059, 1.102 | 1.061, 1.039, 1.048 |
| `thin-path/zone` | 1.055, 1.051, 1.058 | 1.041, 1.052, 1.048 |
| `thin-path/node` | 1.076, 1.053, 1.066 | 1.039, 1.047, 1.044 |
| `even` | 1.041, 1.032, 1.040 | 1.029, 1.035, 1.037 |

On that busy host the release took even `even` for a full store, and read 1.7 copies where three were free. The leader's one trial there copies 1.1 to 1.4% of the bytes.

The model of weak machines had 15 nodes and a host with a load of 50 to 350, so its times say little. Each cell is one run: seconds, and the share of bytes from peers.

| Store | f33ba29b | Trials, mended | The leader decides |
|---|---|---|---|
| Not the limit | 57 to 70; 18 to 36%, in the study | 44; 1.8% | 42; 0% and 48; 0% |
| 170 MB/s | 69; 36% | 64; 33% | 62; 50% and 68; 50% |

On the simulated clock, with six nodes and one run each, nodes' trials as released against the leader: 53 and 52 s under a rate limit; 73 and 61 s behind a full store with files of 8 MB;
and **41 and 44 s when the limit appears in mid-job**, since the leader takes longer to give late replicas up. In `TestWorkOnWeakMachines`, whose processors look like links, the one
trial of a 29 s job copies 2.7% of the bytes, against 1.0% for the mended trials.

## Wrong guesses

- **That the first 300 ms of reports make a sample.** Nodes report every 400 ms, so one sample held only the fast zones. The thin zone's trial then seemed to gain nothing: 7.7 floors. A sample now waits for every node that has work.
- **That the store's best sample is a safe baseline.** A full store's first samples include its burst, 2.08 MB/s a node against 1.67, and a trial in two passes starts at only 1.4 times. `store-bound` took 2.5 floors.
  A false "no" costs far more than a false "yes" that is checked after 5 s, so the baseline is a mean, and only displacement speaks against.
- **One verdict for all zones.** With a thin zone, everyone shared on full links. The last copies queued at a few senders, and a late replica then crawled through the thin path: 1.24 floors against 1.04.
- **That no verdict need give a replica up.** Shards that are sealed before a thin zone's verdict would load at a tenth of the rate. Hence the twofold gain.
- **That a pause stops copies at once.** Those in flight last 2 s. They counted as the store's, and a true verdict was reversed three times in one job.
- **That an idle store does no harm.** On weak machines behind a full store, the last 23 s read nothing from it, while the slowest nodes served copies: 71 s, against 62 with the rule above.
- **That it is always worth using.** Where the nodes can take twice the store's rate, reading it kept late replicas from faster snapshots: 52 s against 44 for a limit in mid-job, and 79 against 61 with large files.
- **That every late replica can wait 5 s for the store.** A node that had been cut off all along waited again for each, which is our guess at why `thin-path/node` lost a second. Its whole time without the store now counts.
- **That all the bytes left pay for a trial's connections.** Near a job's end a few unsealed shards need few connections, and late replicas hold most of the bytes, which no peer can send. Half of the runs of
  `TestWork/restore-large` began a trial 6 s before their end. It gained nothing, and cut files into smaller pieces: 1,620 requests against 1,510. Only the bytes of unsealed shards count now.

## What remains

- One node with a thin path, among many sound ones in its zone, no longer copies from its peers. Its work moves, like any slow node's.
- Each job decides by itself. On full links, one job's trial can gain at another's expense, as a node's could.
- A limit that appears after the last seal is found only if it takes nine tenths of the rate, and [not under a rate limit](../bugs/late-replicas-wait-for-a-crawling-store.md).
