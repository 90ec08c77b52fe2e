# Old disks

## The problem

Raft assumes that a member remembers its votes and acknowledgements. A disk restored from an image, or a wiped one,
breaks that. Say A leads, and A and B hold a write that C missed. B comes back with yesterday's disk, and B and C elect C.
The write is gone, and no member ever misbehaved by its own lights. A disk identity catches a wiped disk but survives a
rollback, so a process cannot tell an old disk from a plain restart. Every restart has to be treated as one.

## What others do

| System | Rule | Catches a rollback before it votes? |
|---|---|---|
| Kafka, Dragonboat | A new disk is a new member | No: the identity rolls back too |
| etcd | Refuses an empty member with a used id; panics on a commit index past its log | No: only a leader's message shows it |
| CockroachDB | A follower panics if its log is shorter than its leader's record | No, for the same reason |
| TigerBeetle | `recover` rejoins through a healthy quorum | Only if the operator knows to run it |

## The rule

Every promise went to another member, which stored the term or the entry before it asked. So after a restart a voter is
silent until every other member's host has answered with its term and log position. It then:

1. casts no vote in the highest term that it heard, and follows no leader below it;
2. votes only for candidates at or past the best position that it heard (the floor);
3. campaigns only once its own log is at the floor, and from then on is plain Raft.

The pure part is `internal/replication/recovery.go`.

## Options

The first five were rejected by argument. The planted bugs below check those marked with a star.

| Option | Why not |
|---|---|
| Wait until a leader has caught it up | The leader may be a deposed one. |
| Hear from everyone, then act normally (*) | It still votes for a stale candidate. |
| Hear from a majority | With three members, the one not heard may be the only other holder. |
| No vote until its own log is at the floor | After a full restart only the best log qualifies, and it needs a second vote. Hence a floor for candidates. |
| A counter in the catalog | Misses a rollback shorter than its period, and does nothing for the catalog's own group. |
| Everyone answers, with a floor | Chosen. |

## What the rule forced

- **A leader syncs before it sends.** Raft lets it do both at once. But then two followers can commit an entry that the
  leader loses in a crash, and one of them can answer before it has the entry. A write costs two syncs in a row instead of one.
  It was [later enough](one-absent-machine.md#the-cost-to-writes) for the leader to answer for entries that it is still syncing.
- **Joiners cannot just recover.** Replacing a dead node would wait for that node. Nor can they just skip it (*): a disk
  rolled back to before the join looks new, and has voted. So the entry that promotes a learner names the learner's run, a
  random number made at each start. A learner never votes or confirms a read. It becomes a voter if the promotion names
  its present run, and starts recovery at the first message or entry that names another.
- **A member is replaced by joint consensus** ([zones.md](zones.md)). With four plain voters, one dead member and one restart
  would leave two silent, waiting for a removal that needs three.
- **A learner answers with its commit position.** It cannot be elected, so its uncommitted tail could be a floor that
  nobody reaches.
- **The latest answer counts, and questions are repeated.** If the floor's holder loses its disk too, the floor would
  otherwise stand for ever. Repeats also bring the news that a silent member has been removed.
- **Leaders send their record of each follower** (index and term) with every append and heartbeat. A follower that falls
  short is broken and replaced. Given such a log the library panics or sticks; worse, a heartbeat commits by index alone,
  so it would commit a stale tail of the right length. If an election has reset the record, the replica just catches up.
- **A split's child** has run before if its parent was rolled back to before the split (*). It skips recovery only if the
  split entry is newer than everything that the parent's recovery heard of.

One wrong guess: a child that displaced an empty joiner was made to recover, to be careful. A split with one node down
then never served, which the first test of that case showed. Such a joiner can only have voted, so the child keeps its vote.

## Evidence

`TestFaults` runs four real hosts and six clients under two-way and one-way cuts, power loss to one host or all, rolled-back
and wiped disks, moves, leader changes and splits. Porcupine checks the history, every group must be whole after each
healing, and the replicas must end equal.

    go test ./internal/replication -run TestFaults -seed 1000 -seeds 400 -parallel 14

All 400 seeds passed: 1,204,733 operations, 398,434 acknowledged writes, 668 replicas replaced and 2,568 snapshots. A seed
fixes the faults but not the scheduling.

Planted bugs, each run once against the suite with 12 seeds and waits cut to 12 s. A failure is a wrong history or a group
that never became whole.

| Planted bug | Seeds that failed | Scripted test that failed |
|---|---|---|
| No recovery on reopening | 4 | five |
| No floor | 6 | `TestAnOldDiskDoesNotVoteForAStaleMember` |
| A joiner trusts any promotion | 4 | `TestAJoinerThatWasPromotedBeforeMustRecover` |
| Log writes not synced | 10 | none |
| Applied index recorded without syncing the data | 3 | none |
| A child never recovers | 0 | `TestARespawnedChildMustRecover` |
| The highest term not adopted | 0 | none at first; now `TestAnOldDiskDoesNotUpholdADeposedLeader` |
| Reads not confirmed | 0 | none at first; now `TestADeposedLeaderCannotRead` |

The last two slip through random faults because a cut-off leader gives up about as soon as its followers do. Their tests
stop the leader's clock.

## A crash in a snapshot's install

An install replaces the data and then the log, in two databases. A crash in between used to leave the replica broken, so a plain crash
and one lost disk cost a group its majority for good. No chaos run showed it; it was found by reading, after a [sibling case](../testing/chaos.md#seed-71000-one-lost-disk-counted-as-two).

| Option | Verdict |
|---|---|
| Finish the install after the restart | Needs staged files that outlive a crash, in both machines. Nodes [now do this](../bugs/crash-in-an-install-costs-a-copy.md). What follows holds for coordinators, and for an install that fails |
| Keep the log, and vote without data | Needs a way to ask for a snapshot, and a follower that appends without applying |
| Start empty, like a replica that missed its beginning | Forgets what it acknowledged, and a leader that remembers breaks it |
| Start empty, with a floor and a new term | Chosen |

The install's first synced write drops the log, and stores the snapshot's position and State. After a crash:

- **That position is its floor,** and its answer to others. The snapshot is committed and was not in its log, so it covers every committed
  entry that the replica acknowledged. It votes as it would have after the install, and cannot campaign until its log is there.
- **Its term is one higher,** if it had a log. That deposes the one leader that can remember its acknowledgements, at the price of an election.
- **It takes no older snapshot with another State.** The install may have erased a frozen neighbour, and a replayed merge would take
  in the empty span. An older one with the same State is taken: a restarted survivor may not know that its last entries are committed, and
  cannot commit them alone. A coordinator also takes none from before its checkpoint. A late split does not displace it.

That refusal left a gap: if the only other copy had yet to learn that such an order, or the saved checkpoint, was committed, the group stayed unavailable.
The emptied replica knows that its floor is committed, so it now says so in every message. A member whose log holds that entry commits and applies
up to it, and its snapshot is then new enough (`commit.go`).

`TestACrashInAnInstallIsNoLostDisk` restarts a node from before each sync of catching up across a split, beside a wiped disk.
`TestAVoterOutlivesACrashInItsInstall` crashes twice, and loses the leader, a follower or nobody. `TestAJoinerOutlivesACrashInItsInstall` replaces a test that
demanded the broken replica. A record that an earlier version left in mid-install is still broken.

All three failed before the change. With the new term left out, three of the voter's six cases failed; with the floor left out,
`TestAnEmptiedVoterDoesNotVoteForLessThanItAcknowledged` did. Chaos seeds 77000 to 77019 passed, and 24 seeds of `TestFaults` under the race detector.

## The price

[Witnesses](one-absent-machine.md) have since removed this price from clusters of six nodes or more.
With one member unreachable and another restarted, a group of three waits, and names the node it waits for, until that
node returns or is declared gone. The two cases cannot be told apart from inside: the unreachable member may hold a write
that the restarted one acknowledged and forgot. A write survives as long as one disk that stored it does.
