# Keeping the catalog's log on nodes

## The problem

Four known issues lost acknowledged writes, answered from the wrong table or undid accepted changes. Each followed a spell in which
the catalog had gone back past changes that nodes had acted on: a rebuild from one survivor, or an old disk of a sole coordinator.
[The survey](survey-after-a-rebuild.md) tried to infer what the catalog had missed, and 39 of 260 recorded bugs were holes in it. With all three
coordinators' disks lost there was no recovery at all.

## Options

| Design | Verdict |
|---|---|
| More rules for the survey | No. Names, jobs and unknown nodes cannot be inferred, and nothing fences the old catalog |
| Log-only voters on nodes, in the coordinators' Raft group | No. Two majorities share one voter, so one rolled-back node breaks it. Three coordinators and six voters need five votes, so with the coordinators lost only one node could be down. And none of the voters could lead, to admit new coordinators |
| Commit in Raft, then copy to six keepers, and hold back every effect until four have it | A study modelled this, and it holds. But every order, answer and report needs a gate, since the catalog in memory runs ahead of what is safe. One forgotten gate is a lost write |
| Coordinators with no Raft group and no disk | Simplest on paper. It would replace election, membership, witnesses and the stored format at once, and a failover would load the whole catalog |
| **Choose on six keepers by Paxos, then replicate in Raft** | Chosen |

In the chosen order, every coordinator's state is a prefix of the chosen log, whatever happened to its disk. So nothing that acts on the
catalog had to change, and a failover, a start from old disks and a recovery run the same code, which is therefore exercised daily.

Smaller decisions:

- **One record in flight.** Commands that arrive meanwhile share the next record. A change of keepers is then an ordinary record,
  with no joint quorum, and only a copy's last record is ever in doubt. The cost is a write's latency: one sync on keepers, and then one on coordinators.
- **Four of six.** Two quorums share two keepers, so one may be rolled back or cloned.
- **Another group of coordinators takes over only on a command.** It would be safe unasked, but two groups would depose each other for ever.
- **A group that lost its majority is disbanded, not repaired.** That deleted the code that forced a sole member, and rival rebuilds with it.
  A removal never leaves fewer than two members, which has the same quorum as three seats with one vacant.
- **A blank catalog has no keepers.** Otherwise coordinators that had lost their disks would found a new cluster before the first old node reached them.
- **Counting three sound coordinators as a fourth keeper** would end the one new wait, when three keepers are away at once. It was
  rejected: such a quorum shares a single keeper with the four that a recovery asks.

## What was wrong at first

- An upgraded catalog appointed keepers once most nodes had shown that they knew nothing later. Writing the model of founding showed the hole: the
  nodes learnt of the new lineage only with their next orders, so a copy of the old coordinators' disks could pass the same test after a
  change had been acknowledged. Now most nodes store the news first (`founding -DUPGRADE -DACTS_FIRST` is the former rule).
- An independent test of the catalog found three wrong answers within ten minutes, by reading the code and aiming at it. The 100,000 seeds had found none, since they shared its assumptions.
  - **Coordinators' disks fail together.** As keepers, three rolled-back coordinators and one lagging node were a quorum, and a new table returned another's value. A quorum now
    also needs most of the nodes. So with two of three nodes away, changes wait. A node that is back with an empty disk, or that an operator gives up, is excused, which keeps `recover --shard` working there.
  - **Keepers that were down at `--force` never closed the old lineage,** and later served it to old coordinators. A node now closes the lineages that it leaves.
  - **Empty nodes always beat running ones to empty coordinators** (12 of 12 starts), because running ones were pausing between tries. That made a documented corner the usual
    case. A blank catalog now waits out that pause. No rule can remove the corner: a cluster whose every disk is lost must start as a new one.
    After 20 s of dropped packets the wait is still too short (1 of 8 starts), so [a permit in the credentials](founding.md) replaced it.
  - The rule about nodes then let one zone stop the catalog, where it held two of four nodes among the keepers. Keepers are now checked against the loss of each zone, with the quorum's own code.
- The first model interleaved single calls, and had not finished after 200 s. With each round of calls as one step it takes seconds, and the simulation covers single calls.
- A test that stopped three of six nodes and then used the catalog now meets the new wait. It runs as before on nine nodes, and on six with the wait asserted.

## A coordinator that the others left behind

An independent test rolled two coordinators back within their last run, so their witnesses proved their disks, and they led before the third returned.
They refilled from the keepers, in fewer Raft entries than the third had committed. Raft never replaces a committed entry, so the third's log could not reach
the leader's later term. The old-disk rule waits for just that, and `status` reported it as waiting to hear from a coordinator.

A replica now reports that it has diverged when a leader's message names another term for an index that it has committed. That cannot happen while a majority remembers, so it needs no timer.
A coordinator then saves its catalog in its own keeper's store, as it does before a group is disbanded, and asks for a new seat. It keeps its replica until the leader has committed that seat.

| Option | Verdict |
|---|---|
| Start over after some time without progress | No. A slow coordinator looks the same |
| Break every replica that is contradicted | No. A shard has no keepers, so that replica may hold the only copy of acknowledged writes. Shards ignore the report |
| Break the coordinator's replica at once | No. If the third leads instead, both others are contradicted, and the group would lose its majority |

## A term that is used twice

If the two also forget an election, they use its term again. The logs then differ under equal terms, and a coordinator can apply any mixture of two histories.
We had claimed that the keepers make this harmless. The simulation now starts rival groups from such mixtures, passes each through a snapshot, and saves it where a recovery finds it.

**The claim was wrong for the log's beginning** (seed 1). A lineage began from "the present state", whichever that was on each coordinator. Copies that differed before the first table, or
before an upgrade, so got one place in the log, and the keepers would have confirmed either. With equal beginnings, 1,000 seeds passed: a record applies only after the one that it names.

| Option | Verdict |
|---|---|
| The beginning names a checksum of the state | No. A later release that encodes the state otherwise would refuse the beginning when it replays the log |
| **The first beginning carries the leader's state** | Chosen. It takes the way of a recovered checkpoint. A new cluster's has only its nodes; an upgrade sends its catalog through Raft once |

That left a copy that stayed out of date, unnoticed. Now the leader's greeting gives its applied index and its place in the keepers' log. A follower that has applied as much, and is short of that place, rejoins as above.

| Option | Verdict |
|---|---|
| Notice a record that leaves a gap | No. An idle catalog sends none, and a follower whose log is the longer is given none |
| Each leader logs a random mark, and replicas compare the chain | No. That entry would keep the third release from starting again before an upgrade has begun |
| The leader sends its state through Raft again | No. The follower with the longer log would not see that either |
| **Compare places in the keepers' log** | Chosen. It stores nothing, and tests the outcome whatever its cause |

If the third leads, both others are stale. They still store entries, so each votes until the rest can spare it, and they rejoin in turn.

On real processes, five earlier tries had not reached this case, since the election leaves later stamps with the witnesses. Any pause of 50 ms can do the same, so the test of rejoining
could pass without reaching its case. Both tests now take those stamps from the stopped nodes, and fail unless a coordinator rejoins.

## Checks

| Check | Result |
|---|---|
| `keepers.pml`: four keepers and three leaders; the same with a change of keepers; six keepers and two leaders | Hold in 1.9, 15.8 and 1.1 million states. Five broken rules each fail |
| `founding.pml`: founding and upgrading | Hold. Four broken rules each fail |
| The real leader's code against simulated keepers, with rival groups from any old state | Seeds 1,000,000 to 1,099,999 pass. With the rule about most of the nodes, so do 2,000,000 to 2,099,999, and with a beginning that carries the state, 3,000,000 to 3,099,999 |
| The same, with rivals whose Raft logs mix several histories | Seeds 4,000,000 to 4,019,999 pass |
| `TestCatalogFaults` on real processes | Seeds 1, 2 and 100 to 111 pass, with six disasters each |
| Eight bugs planted in the real code, 3,000 seeds each | Caught: a majority as quorum (seed 826), appending in an old epoch (23), ignoring a predecessor's record (1), unconfirmed reads (5), granting an epoch twice (29), and a quorum without most of the nodes (496). Not caught then: keeping an epoch across a change of keepers, and counting a record stored in an older epoch. |

## What the checks lacked

The model and the simulation both passed while [old coordinators could lead with one former keeper](../bugs/old-coordinators-and-a-former-keeper.md).
Neither had growth, replaced disks, excuses, forced recoveries or hellos. `old_catalog.pml` and `TestSimulatedLivesOfACatalog` have them, with snapshots of any age.
The simulation uses the real log, keepers' stores, catalog and rules for hellos. It stands in for Raft, for the nodes and for the code that connects these parts.
`keptlog/planted.sh` puts each bug into the real code.

| Planted bug | First failing seed | Spin's option |
|---|---|---|
| A lost disk is an excuse in an election | 27 | `ELECTS_ON_EXCUSES` |
| A forced recovery needs no node | 21 | `FORCES_ALONE` |
| A founding needs no node | 11 | `FOUNDS_ALONE` |
| A later hello stops nothing, or no election | 4 and 4 | `IGNORES_HELLOS` |
| Histories are compared by revision | 4 | `COMPARES_REVISIONS` |
| An epoch is kept across a change of keepers | 81 in the first simulation, and 7 with interrupted changes | `KEEPS_EPOCH` of `keepers.pml` |
| A record of an older epoch counts | 41, with short terms | None |

Without them, the model holds in 0.5 million states, and in 12.4 million with one more change. 1,500 simulated lives pass. The model has no clock.

- The kept epoch had been missed because it forks only records without entries, and only entries were compared. Records now are.
- The older epoch needs a follower to run before its leader has set the record, which the simulation never allowed. `Log.preempt` does.
  With six sound keepers, 150 seeds of 150 leaders each then found it once. Four keepers, of which one is rolled back, find it in a tenth of the time.
- Uniform faults missed the excuse in 100 lives of 150 steps. It took a node that stays away, and disks that are lost at the time of a rollback.

With `CLONES`, the model showed one more hole: a leader went on with one of three nodes after its clones had gone on with the other two. [Listing the coordinators' runs](../bugs/clones-and-two-lost-disks.md) closed it.

## Cost

Both releases with three ready copies, three runs each in turn, the rows side by side on an otherwise idle 32-core machine, with the volumes' images in RAM. Figures are multiples of the floor.

| Row | Third release | With keepers | Median change |
|---|---|---|---|
| `disk/iops`, at half size | 1.035, 1.037, 1.038 | 1.053, 1.052, 1.052 | 1.4% slower |
| `disk/busy/restore`, at half size | 1.108, 1.085, 1.107 | 1.091, 1.068, 1.083 | 2.2% faster |
| `tallowmere`, at 0.3, until 91% was loaded | 103, 103 and 102 s | 104, 103 and 103 s | None, to the second. The runs were stopped before their end, by a time limit that was too short |

The second column has every other change since the release too. In `disk/iops` all three nodes are keepers. Counted on one of them, in runs of each release on a busy machine:
it stored 53 records in 39 s, and its device took 3 more flushes and 5 more writes a second than the release's 20 and 105. That is two flushes and four writes a record, as a sync on ext4 costs, so the keepers' syncs account for the extra operations.

Two thirds of those records seal one shard each, a second apart. Batching them would take a delay of seconds, on the way to every table's opening, to gain at most 1% where all nodes are keepers. It was not built.
Earlier runs gave 1.07 to 1.10 floors and 2.4 records a second. Most were on a busy machine, and what changed since was not bisected.
