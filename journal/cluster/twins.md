# Twins: two runs under one name

## The problem

The [rule for old disks](old-disks.md) judged a process once, when it started, and assumed that its earlier runs had ended. A cloned machine breaks that, and so does one that hangs, is started
again from a snapshot, and then wakes. With members A, B and C, the pairs {A, B} and {B′, C} are both majorities, and share no process. The bugs were
[clones that voted](../bugs/clones-vote.md) and [an old disk that named other witnesses](../bugs/old-disk-names-other-witnesses.md).

## Options

| Option | Verdict |
|---|---|
| The catalog admits one run | Nothing for coordinators, or for an original that cannot reach the catalog. Kept only to choose which twin works |
| A new replica id, through the log, for every run | Each restart would need a majority of the others, so one absent machine would stop a group again |
| The same, only for a run at a new address | A name that is pointed at a new machine keeps its address |
| Peers remember superseded runs as they notice them | Two peers can disagree on which run is the later |
| Leases | Safety would depend on clocks |
| Order the runs, and have those whom a run must ask anyway refuse all earlier ones | Chosen |

## The rule

A run has an **epoch**. A host that has met a run refuses every run of that name with a lower epoch, durably, and tells it so. That run then opens its folder again under a higher epoch, like any restarted process.

A run recovers in one of two ways, and each shuts its predecessors out.

- **It hears from every other member.** Each has stored its epoch before it answers, so no member is left for an earlier run to work with.
- **Its witnesses prove its disk.** They then refuse the earlier run's stamps, so its promises never become firm. A decision already needed a majority without any one promise that is not firm.

An epoch is the clock's time, or above the last one known if that is higher. A wrong clock costs one restart.

### What the argument forced

- **Frames name the run that they are for.** A member may answer the clone, and then acknowledge an entry of the original's that was still in its mailbox.
- **Reads follow the rule for decisions.** They asked no witness, so A and B would have confirmed reads while B′ and C took writes. A read now needs all three members, or two whose witnesses have since accepted their runs.
  The slower path through Raft's heartbeats could not carry that, and was removed: a round now asks until it succeeds or the leadership ends.
- **Rosters carry epochs.** A member that joins after the clone has recovered was never asked by it, and would have taken the original's vote.
- **A run contacts nobody until its owner admits it.** Otherwise every clone would depose a healthy original. For a node that is its first orders. A coordinator waits until another has answered, and none sees a twin at work.
- **The catalog admits runs only in order of epoch.** A founder is trusted without asking anyone, because the catalog named its run; an earlier run must not be admitted after that.

## What cannot be made safe

- **Twins, and another member's disk old.** A twin is an old disk for as long as it runs, so that is two.
- **A copy of a running process's memory.** Both have one epoch, and neither starts. Nothing that they send can tell them apart.

Twins beside a rolled-back witness were once on this list, by a wrong argument. They are [safe now](../bugs/twins-beside-a-rolled-back-witness.md).

## Cost

| | Before | Now |
|---|---|---|
| A read, all members present, with witnesses | The faster follower's round trip | The slower one's; after 50 ms the witnesses are asked |
| A read, a member absent | One round trip | Two, with no sync |
| A member and three witnesses of another absent | Writes wait | Reads wait too. The absent ones could be at work with a clone |
| A start | | One more sync, and one at each peer |
| A member's disk is frozen while another restarts, without witnesses | It answered from memory | It counts as absent |
| A restarted node that has no session yet | Answered other members' questions | Counts as absent |

None of the times was measured. Data folders and the catalog hold new records, which the earlier release ignores. A process of that release is refused once a later one has run under its name.

## Evidence

`model/twins.pml` has one member on two machines, with any order of epochs.

| Case | States | Result |
|---|---|---|
| Witnesses; three terms, one more run | 1,691,533 | Holds |
| Witnesses; two terms, two more runs | 8,908,035 | Holds |
| No witnesses; three terms, two more runs | 5,818,840 | Holds |
| Members take any run; witnesses take any run; reads ask no witness; runs need not be accounted for | | Each fails. Together they are the earlier release's rule |

The simulation has a spell in which twins work in turn or on two sides of a cut, with wrong clocks, and one in which a disk's history forks. Its catalog does not order runs, so it tests the rule as coordinators have it.
With members that accept any run, 7 of 200 seeds failed; with witnesses that do, 9 of 1,500. It missed the planted bugs in reads and in new members in 1,500 seeds, so `twins_test.go` plays those histories by script.

100,000 new seeds [passed](replication-simulation.md). On real processes, an independent checker of old and empty disks ran for 8 minutes on seven nodes and 7 on four: 331,771 reads and 265,831 writes, with no wrong answer and no stall.
It starts no twins; the reproductions of the bugs do, and pass.
