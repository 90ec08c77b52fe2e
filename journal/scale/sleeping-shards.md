# Sleep as a shard's normal state

**This is a design. Only its model exists.**

## The problem

A restart or a zone's loss makes every group recover and elect: some 30 messages, and 1.6 to 1.9 ms of CPU for each replica. [A budget](overload.md) keeps that from feeding on itself, but the work is still done.
On ninety crowded nodes, half of the shards were still listed as unavailable a minute after a restart. An experiment that woke only requested groups served every request for a third of the CPU, but `status` called 29,600 shards unavailable.

## Step 1: elect nobody until somebody asks

This changes when replicas act and never what they may do, so it needs no model.

- A running voter without a leader, whose log is applied to its end, is **asleep**. It has no Raft node and no alarm. `asleep.go` generalises from the origin to any such log.
- A follower whose leader is lost falls asleep, where today it queues for a turn. A replica that has recovered does the same.
- It wakes for a request, a message, a changed order, or its owner's `Group.Wake`. Backups, `verify`, moves, splits, merges and drops call that, so they go through turns as requests do.
- A group does not sleep while it has an unapplied entry, an unsettled roster, a member that lacks entries or data, or a damaged or full member. Those have work that only a leader can do.
- Recovery is never put off. `Host.Repaired` needs every replica, and until then a second fault finds the disk unrepaired.
- The routine turns remain as a slow sweep, at about ten groups a second for each host, so that an error in these rules delays a shard and does not strand it.

## Step 2: two nodes settle their groups in one exchange

After step 1, recovery is the cost that is left: four messages for each replica. A first request also pays for an election and a commit, about 25 steps while a zone is away.

1. Host A sends B a `SETTLE` envelope for up to 256 groups that they share, in order of id. For each it gives the term, the log's end, the roster's generation, and whether A would lead it. It goes over the ordinary link, so B has met A's run, and refuses A's earlier runs.
2. B puts it off until its record of runs is stored, as it does a question. It then finds each group **unchanged** or not: the same term, end and generation, with no roster pending, and neither replica below a floor.
3. The reply is a bitmap, with B's `Unaccounted` flag and stamp. For both hosts, an unchanged group counts as one answer in recovery. Any other group takes today's path.
4. If A would lead and each host has recovered, or has a proven disk and accounts for the runs that the other knows, the exchange is also a vote in the next term. Each host stores all its votes with one sync before it sends them, or acts on them.
5. The votes pass the gate as always: all three members, or two whose stamps have been witnessed. One stamp of each host serves the whole batch. The third member gets the same envelope, now with A's vote.
6. A leader whose commit index is its log's end makes no entry. It sleeps as an appointed leader does today, and confirms reads as always. Its first write takes the term's first entry.

A host whose disk is not proven settles with both others before it votes, and never takes one member's word for another's answer. That direct meeting is what shuts its twin out.
The envelope and the leader without an entry need a cluster version, since older followers expect an entry from each leader.

## The model

`-DSETTLE` adds items 4 to 6 to `group.pml`, which has an old disk, and to `twins.pml`, which has a clone. They check that a term has one leader, that it has every write, and that reads are not stale.

All of that holds with an old disk over three terms (19 million states), during a move, and beside a member without data. It holds with a clone over three terms, and with two later runs over two (14 million). `check.sh` has each case.

| Planted bug | What breaks |
|---|---|
| `SETTLES_UNPROVEN`: equal logs are taken as proof of a disk | Two leaders in a term |
| `SETTLED_IS_FIRM`: two settled votes need no witnesses | Likewise |
| `SETTLES_ANY_LOG`: only terms are compared | A leader lacks a write |
| `SLEEPS_UNCOMMITTED`: a log that both hold counts as committed | A leader lacks a write. It takes three terms: with two, the bug passes |
| `SETTLES_WITH_ANY_RUN`: the exchange skips the check of runs | Two leaders in a term |
| `SETTLES_UNACCOUNTED`: a proven disk need not account for the runs that its partner knows | Likewise |

The models take an exchange as one step, and have one group. So they do not cover a replica that changes between its offer and the reply: A must drop that group's bit unless its term and log are still as offered.
They also take the commit index as stored. Today a follower's may lag on disk, which only costs that group an ordinary election.

## How `status` tells sleep from an outage

The coordinator already has the test: `View.MayServe`, which is that enough voters run on live nodes. That is too weak by itself, since running replicas may be unable to elect. So each replica's report gains `asleep`, which it sets only while all of these hold:

- It has recovered, is not below a floor, has its data, and has applied its whole log.
- It is connected to a quorum of the voters, whose disks are not stalled.
- All three voters are live, or its host has enough witnesses.

The last two are facts about a pair of hosts, or one. So a node reports its lost peers and missing witnesses once, the coordinator applies them, and a zone's loss changes no replica's report.

| State | When | `status` |
|---|---|---|
| Serving | A leader reports | Healthy |
| Asleep | No leader reports, but a quorum of voters on live nodes is asleep, and passes those tests | Healthy, and counted apart |
| Unavailable | Any other; and a shard that was woken and has had no leader for 10 s | A problem, with today's notes |

The last rule makes a wrong guess show: the slow sweep wakes every shard sooner or later. A sleeping shard counts towards its planned leader in the balance, as one that has yet to elect does today. Look-ups name that member first.
A node is safe to stop only if each of its sleeping shards keeps a sleeping quorum without it.

## Order of work

Build step 1 with its states, and measure a restart of `many-shards/uneven` and `overload/2-cores`. Then items 1 to 3, which only batch messages. Add items 4 to 6 last, if first requests are still slow. Each needs episodes in the simulation, with the planted bugs above.
