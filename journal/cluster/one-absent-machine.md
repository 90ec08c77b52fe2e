# One absent machine

## The problem

The [rule for old disks](old-disks.md) made a restarted replica wait for every other member. After a power cut in 150 machines one nearly
always stays down, and each of its shards then waited for an operator. With 12 nodes that was a quarter of all keys, and one missing
coordinator stopped everything.

Three members cannot do better alone. Let A and B acknowledge a write that C misses. The power fails, B's disk goes back to before the write,
and A stays away. B and C see exactly what they would see had there been no write. Somebody else must learn of a write that only two
members hold, before it is acknowledged.

## Options

| Option | Verdict |
|---|---|
| Record each group's in-sync members in the catalog | Every death stalls writes until the catalog acts, and the catalog cannot do it for itself |
| Five coordinators | Nothing for shards; a lost zone and one restart still stop it |
| Three witnesses for each group, holding a term and a position | Passes the model. Not chosen |
| Five witnesses for each disk, holding a counter | Passes the model. Chosen |

Both kinds of witness cost the same while all members are present: a write waits for the slower follower, and no witness is asked.
They differ with a member absent, and in what must be kept up.

| | For each group | For each disk |
|---|---|---|
| Syncs in a row, with a member absent | 2 | 3 |
| Median write then, with syncs of 2 ms (3.3 to 3.5 ms with no witnesses) | 8.1 to 9.1 ms | 13.6 to 15.7 ms |
| Records at a witness, with 2,800 replicas a node | About 2,800 | About 12 |
| Witnesses must change when | A member moves onto one, a shard splits or merges, or one dies | One dies |
| Who chooses them | The catalog, for every shard, and something else for the catalog | Each host, in the same way for nodes and coordinators |
| A restart | Asks for every group | Asks once |

The medians are three runs of `BenchmarkWritePaths` on a busy machine. It holds the prototype of the first design's write path.

We took the slower write during a failure for the smaller mechanism. The counter knows nothing of groups, so moves, splits, merges and
snapshots needed no change.

## The rule

A **stamp** is a run's id and a counter, written to the log database. Everything written before it is durable with it. A stamp is **witnessed**
once three of the disk's five witnesses have synced it. A vote or acknowledgement is **firm** once a later stamp of its disk is witnessed.

1. **A decision needs a majority that is left whichever member forgets a promise that is not firm.** For three voters that is all three, or two
   firm ones. The same sentence covers two voters and joint consensus. The leader holds answers back from the unmodified Raft library until then.
   It waits 50 ms for a member that has kept up, and not at all for one that is dead or behind.
2. **A restarted disk is proven** if its witnesses hold no stamp that it lacks. It may still be old, but it has lost only promises that no
   decision needed. Its replicas then wait only for live members.
3. **Any other disk waits for every member,** as before. It counts as proven again once all its replicas have recovered.

**Why five.** After a power cut one machine is absent and one witness's disk may be old too. Three hold the stamp and four answer, so two of
those hold it. Three witnesses would not do, because the absent machine may be both a member and a witness.

**A zone outage** leaves three. A witness that has heard from the proven host since its own last start is **sure**: its disk no longer matters.
Three sure answers suffice. Hosts call their witnesses every second, so processes can restart one after another. [Clones of witnesses](../bugs/cloned-witness.md) later made this stricter.

**Placement** allows one witness in the disk's own zone, and two in each other. A rollback of a whole zone then takes one witness along, and the loss
of a zone leaves three. A cluster that cannot do that has no witnesses, and keeps the old rule: with three witnesses in one zone, its loss would stop
writes that the old rule allowed.

**Changing witnesses** needs no authority, although an old disk names its old ones. Both sets count until three of the old set hold a stamp from after
the change, which disproves every earlier copy.

### What the argument forced

- **Stamps are kept for each run.** A plain counter fails when a disk is rolled back, runs on, and is then given a later copy of its first history.
- **A run certifies only its own promises.** The first model left that out, and had two leaders in one term after 33,567 states.
- **No vote is repeated, and a vote names the run that asked.** Raft lets a voter repeat its vote. A leader that forgot its term would win it again.
- **The adopted term is written.** It used to stay in memory, since a crash led to another full recovery.
- **A proven disk still hears from live members.** Safety does not need that under one old disk. It keeps what the old rule gave under two.

## The cost to writes

The limit was 25% at the median with all members present. Twelve nodes and three coordinators ran on separate virtual machines, 2 ms or more apart, with
the first release on other ports. Runs alternated. These figures are of the first build, which waited 10 ms for the third member.

| Load | First release, median ms | First build | Change |
|---|---|---|---|
| One writer, one shard | 11.0, 10.2, 8.8 | 12.2, 11.1, 10.1 | 10 to 15% |
| 32 writers, one shard | 13.5, 12.5, 11.3 | 13.4, 12.5, 12.6 | 0 to 12% |
| 16 writers, 24 tables, just after a node's restart | 10.5, 9.9, 10.5 | 13.1, 14.0, 14.6 | **25 to 41%** |
| 8 writers, one shard, a member dead | 12.0 | 26.3 | No limit applies |
| The longest wait when a node loses power | 3.4 s | 3.4 s | None |

The third row missed the limit, and two changes followed.

- **Wait 50 ms.** One write in a hundred took over 30 ms there, and each that passed 10 ms set off a dozen more syncs. On one busy machine we could not measure a gain from this alone.
- **Let followers sync while the leader does.** The rule for old disks had made the leader sync first. All it needs is that the leader's answer to a recovering
  member covers every entry that it has sent. That takes one sync out of every write.

With both, nine nodes on one busy machine gave these medians, in four alternating runs. On twelve four-core virtual machines, three alternating runs at 2fbb937
gave a median put of 13.1, 12.0 and 13.1 ms, against the release's 13.9, 13.2 and 12.5.

| Load, 24 tables | First release, ms | Now |
|---|---|---|
| One writer | 3.1, 3.0, 2.9, 3.2 | 4.1, 3.1, 2.9, 3.6 |
| 16 writers | 6.2, 4.7, 4.3, 6.3 | 5.7, 4.1, 4.8, 6.1 |

## Evidence

### The models

`internal/replication/model/check.sh` runs the small cases, and with `large` all. `group.pml` treats the witnesses as one service that never forgets,
for both designs alike. `witnesses.pml` shows that five processes provide that service for a disk. Changes of witnesses, snapshots, splits and merges
are only in the simulation, as is the leader's sending before its sync.

| Case | States, for each disk | For each group | Result |
|---|---|---|---|
| Three members, three terms, one holding only the log; serves without any one | 7,398,517 | 7,337,733 | Holds |
| Two terms of two entries; the same | 1,537,878 | 1,493,348 | Holds |
| A move in joint consensus, two terms | 12,863,998 | 8,324,372 | Holds |
| A whole move, two terms of two entries; only the new member's disk may be old | 67,977,159 | 44,930,767 | Holds |
| Five witnesses, two restarts, one old witness | 32,479,855 | | Holds |
| The old rule, three terms | 1,460,273 | | Safe, and fails to serve |
| Ten planted bugs | | | All fail |

The search of a whole move in which any disk may be old was stopped after 77 million states with no error, so it is not a proof.

### The simulation

See [Simulating replication](replication-simulation.md). One kind of spell keeps a machine or a zone away, and demands that every key serves within 30 s.

It corrected one choice. Witnesses were first replaced from another zone as soon as a call failed. In 4 of 30,000 seeds that zone was then lost,
with three of a disk's witnesses. Now a zone gets more than two only while another whole zone has been away for 10 s.

### Real processes

On the virtual machines above, with 16 writers that each read back their last acknowledged value, power losses dropped unsynced writes. No read was
wrong in 120,000, and no operator acted.

| Event | Longest wait of a write |
|---|---|
| A power cut, and one node does not return | 4.8 s |
| A node is dead, and another loses power | 4.9 s |
| A power cut, and one coordinator does not return | 4.3 s |
| A zone is cut off, and another node loses power | 4.9 s |

A restore of 600 MB that was running at the first power cut succeeded, and every key read back. The rolling case, in which 11 nodes restart in turn beside a dead one,
left none of 100 sampled keys unavailable on one machine.

`lab chaos --trial 'absent process'` passed 24 seeds, and then 216 from 310000 on at 5aa86e9. None of them ended in a state that must wait. How often other seeds pass through one is not counted.

### A drained witness

In 2 of 14 seeds of `zone outage` (91221 and 91226), a shard did not serve for 15 s. A node had been drained, removed and stopped, and another zone was paused
half a second later. Processes only began to replace a witness once it was removed. That change needs three of the old five, and two were left.

Now a node stops being a candidate once it is drained, and `node drain` and `node remove` return when no live process relies on it.

| Other option | Why not |
|---|---|
| Stop offering it when the drain begins | An empty node drains at once, so the race stays. And six nodes would have no witnesses for all of a long drain |
| Let a removed witness lower the quorum of its set | That weakens the proof of old disks, and would need the models again |
| Wait without a limit | A process that is recovering does not change witnesses, so another fault could block a removal. The wait ends after 5 s |

## Where a group still waits

| State | Why | `status` says |
|---|---|---|
| A member is absent, and another's disk is old or empty and not yet repaired | Only the absent one may hold a write | `shard_waiting` |
| A power cut from which a whole zone does not return | Three witnesses answer and none is sure. One may be old, and the other two may have missed the stamp | `shard_waiting` |
| A zone is away, and a process restarts before a restarted witness has heard from it, which takes about a second | Three witnesses answer and one is not sure. Only a proven process can make it sure | `shard_waiting` |
| A member is absent, and so are three witnesses of another | A write could not be witnessed. Reads go on. The old rule had no such wait | `witnesses_away` |
| Fewer than six nodes, or three zones of which one has a single node | There are no witnesses. Coordinators need five nodes | `shard_waiting` |

One case was at first only made unlikely: a disk is rolled back, runs, and is then given another copy that names other witnesses. It has [since been closed](../bugs/old-disk-names-other-witnesses.md),
and reads [now wait](twins.md) wherever writes do.
[Later fixes](../bugs/needless-waits-for-witnesses.md) removed some of the waits above, and show why the others stay.
