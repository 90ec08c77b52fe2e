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
| Syncs in a row, with a member absent | 3 | 4 |
| Records at a witness, with 2,800 replicas a node | About 2,800 | About 12 |
| Witnesses must change when | A member moves onto one, a shard splits or merges, or one dies | One dies |
| Who chooses them | The catalog, for every shard, and something else for the catalog | Each host, in the same way for nodes and coordinators |
| A restart | Asks for every group | Asks once |

We took the slower write during a failure for the smaller mechanism. The counter knows nothing of groups, so moves, splits, merges and
snapshots needed no change.

## The rule

A **stamp** is a run's id and a counter, written to the log database. Everything written before it is durable with it. A stamp is **witnessed**
once three of the disk's five witnesses have synced it. A vote or acknowledgement is **firm** once a later stamp of its disk is witnessed.

1. **A decision needs a majority that is left whichever member forgets a promise that is not firm.** For three voters that is all three, or two
   firm ones. The same sentence covers two voters and joint consensus. The leader holds answers back from the unmodified Raft library until then.
   It waits 10 ms for a member that has kept up, and not at all for one that is dead or behind.
2. **A restarted disk is proven** if its witnesses hold no stamp that it lacks. It may still be old, but it has lost only promises that no
   decision needed. Its replicas then wait only for live members.
3. **Any other disk waits for every member,** as before. It counts as proven again once all its replicas have recovered.

**Why five.** After a power cut one machine is absent and one witness's disk may be old too. Three hold the stamp and four answer, so two of
those hold it. Three witnesses would not do, because the absent machine may be both a member and a witness.

**A zone outage** leaves three. A witness that has heard from the proven host since its own last start is **sure**: its disk no longer matters.
Three sure answers suffice. Hosts call their witnesses every second, so processes can restart one after another.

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

## Evidence

### The models

`internal/replication/model/check.sh` runs the small cases, and with `large` all. `group.pml` treats the witnesses as one service that never forgets,
for both designs alike. `witnesses.pml` shows that five processes provide that service for a disk. Changes of witnesses, snapshots, splits and merges
are only in the simulation.

### The simulation

See [Simulating replication](replication-simulation.md). One kind of spell keeps a machine or a zone away, and demands that every key serves within 30 s.

It corrected one choice. Witnesses were first replaced from another zone as soon as a call failed. In 4 of 30,000 seeds that zone was then lost,
with three of a disk's witnesses. Now a zone gets more than two only while another whole zone has been away for 10 s.

## Where a group still waits

| State | Why | `status` says |
|---|---|---|
| A member is absent, and another's disk is old or empty and not yet repaired | Only the absent one may hold a write | `shard_waiting` |
| A power cut from which a whole zone does not return | Three witnesses answer and none is sure. One may be old, and the other two may have missed the stamp | `shard_waiting` |
| A member is absent, and so are three witnesses of another | A write could not be witnessed. Reads go on. The old rule had no such wait | `witnesses_away` |
| Fewer than six nodes, or three zones of which one has a single node | There are no witnesses. Coordinators need five nodes | `shard_waiting` |

The third can also follow if a second zone fails within about a second of the end of a long outage of the first, before the witnesses have spread out again.

One case is only made unlikely. A disk is rolled back, runs, and is then given another copy that names other witnesses. Every run calls all of its
dozen candidates, so that copy is disproved unless its witnesses could not be reached during the whole run in between.
