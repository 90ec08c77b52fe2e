# Splitting and merging live shards

The options below were weighed by argument and checked by tests. Only what is given with a figure was measured.

## One command, ordered by gen

The catalog's record is the order, and the leader copies its fences, split, freeze or absorb into one log entry with the
record's gen. A replica ignores an entry whose gen is not above its own. A command for each verb would need a rule for
each pair of them that a stale leader might reorder; a late freeze after its thaw would stop a shard for good. With whole
orders, the newest wins. A seal commits no order, since an order costs a sync of the data database on three nodes.

The rules are a pure function in `internal/node/shard`, tested against a naive model: 200 seeds of 80 random splits,
merges, thaws, drops, renames and deleted shards, with orders repeated under later gens and replayed.

## No data moves

Both halves live in one Pebble database, so a split or merge only changes who holds the lease on a span. The log
database stores the parent's new state together with the child's birth, or the neighbour's removal, in one synced write,
after the data is synced. No command is replayed across it.

## Replicas that lag

A split needs only a majority, and a merge needs only a majority of the left shard, so a node can miss either.

| Case | What the node does |
|---|---|
| The right half's record arrives before the local split | Waits while a live local replica still holds the half's first key |
| A snapshot skips the split | Nothing holds that key any more, so the half starts empty under its old id, and votes only by the rule for old disks. It was first reported broken, which [could cost the majority](../testing/chaos.md#seed-71000-one-lost-disk-counted-as-two). |
| The split is applied before the orders know of it | Keeps the half until the orders have reached the split's gen |
| The right shard's record is removed before the local merge | Keeps the frozen replica until the left one is durably past its record's gen, or is broken or gone |
| A snapshot skips the merge | Erases the frozen replica as it installs |
| A snapshot overlaps any other replica | Refuses it; the leader tries again |
| A merge finds no frozen neighbour | The left replica is broken. Only a rolled-back or damaged disk gets here. |

One rule decides what may be erased: a shard never gives up its first key, so a state with a later gen that covers that
key proves that the shard is no more. It serves for the frozen neighbour, for dead shards that linger in a gap, and for
overlapping records after a crash.

## Mistakes found on the way

All three were found by reading, before any test ran.

- The first version let go of the frozen replica, and reported the merge done, once the left replica's state had changed
  in memory. A power cut to all three nodes in the next milliseconds would have replayed the merge with no neighbour on any
  of them, and lost both shards. Reports and deletions now follow the durable state only.
- An error in applying a command breaks the replica, which is harmless only if replicas fail independently. They do not
  when a just-cancelled job's data is still leaving the gap on all three. The merge now waits for the gap.
- A half that waited for its local split was reported as joining. The catalog does not count joiners as voters, so two
  followers a millisecond behind made the new shard look lost. It is now reported as recovering.

## Sizes

Pebble's estimates miss recent writes and deletes, and are wrong for part of an attached file, so the leader reads the
shard. That is rationed. It reads at once after a drop, split or merge, and holds back the report of a split or merge
until it has. After writes it waits 2 s if they amount to a quarter of the shard, and otherwise a second for each MiB,
with the node reading at most a fifth of the time. Counting bytes alone would not do: a delete does not know how much it
removed. After a restart it skips a large shard whose disk usage is within an eighth of its record.

## A job ended before its splits

An independent check restored one 20 MB file with 2 MiB shards. The job succeeded in 0.1 s, and the shard then became eight
with one leader: 14 against 7 on the other nodes. Success waited for a split that had been ordered, but not for the
measurement that leads to one. The end-to-end test hid this by polling after the job, and the simulation's nodes never split.

A job now waits while one of its shards is over its split size and is unmeasured or has a fair middle, and evens out only
afterwards. A right half's record is a guess, since the middle halves logical bytes and stored bytes are sampled, so its
leader also says that it is measuring. One huge pair is measured once and has no middle. A shard of ordinary size waits for nothing.

Clients could cause splits for ever. A time limit would break P5 for a file that is merely large, so the wait ends instead
once the job's shards hold twice its bytes, plus an allowance for merged neighbours. In the check's reproduction, four
of four jobs then succeeded split and within P5, in 0.4 s each.

## A run under faults

One run, on five nodes and three coordinators as local processes, with a split size of 3 MiB. For 150 s, eight clients
read and rewrote 320 keys, switching every 12 s between 64 KiB and 8-byte values, while a ninth scanned them. The table
grew to eight or nine shards and shrank to one, over and over: 50 splits and 43 merges. Meanwhile 40 faults landed: kill -9 of a
node, a coordinator or everything, and 4 s pauses of a node.

Of 36,659 writes, 19 had an unknown outcome. Every read gave the key's last acknowledged value or one of those 19, all
730 completed scans had every key, no replica broke, and `verify` agreed at the end. Each key had one writer, so this is weaker
than a check of linearizability, and no disk lost unsynced writes.

Unsynced writes are lost in `TestPowerCutsDuringSplitsAndMerges`. The first form of its power cut copied a node's disk and
then stopped the node. On a loaded machine a follower acknowledged an entry in between, and was rightly broken as rolled
back. The cut now silences the node's connections first.

## A rebuilt catalog that has missed a split

`TestARebuildFromAStaleSurvivor` failed once, on a loaded machine. The survivor had missed a split, so its record of the shard ended
later than the shard did. Once the unreadable table was dropped, what remained was small and was merged. The left shard's replicas found
that the right one did not end where the order said, and all three broke. `recover --catalog` warns of the tables that the lost changes
touched, but this cost tables that they had not. With the short shard on the left, a merge would instead have claimed the lost half as a gap,
and served its keys as missing; that was found by reading.

| Option | Verdict |
|---|---|
| Let the left shard absorb whatever the right one has | Not built. A repeated order is recognised by its end, and the gap would still be served |
| Never merge such a shard | Not enough: it would stay small for good |
| **Leaders report their real end. No merge while it differs, and the record follows once no table or shard is in the way** | Chosen |

It applies only to a catalog that has been rebuilt. `TestAMissedSplitHarmsNoNeighbour` broke all three replicas before the fix.

## A merged shard that looked lost

In [an independent check](../testing/independent-check.md#eighth-pass), after every process was killed and one node rolled back, all three replicas of a
shard logged that they could not start, two because "another shard has taken over" their keys. The guess was a merge that the catalog had not yet
recorded. `TestAShardThatWasAbsorbedBeforeARestartIsNotLost` restarts three nodes at that point and got the same pattern, so no
rollback is needed. The merge deletes the right shard's replicas while its record still names them. After a restart the two founders
found their keys taken, and the replica that had been moved in found itself missing.

No pair was lost or kept from clients: the left shard has them all, repair leaves a merging shard alone, and the record goes once the left
leader reports. But the three were reported broken, and by reading, that was more than noise. Until the merge was recorded, which waits for any absent member of the
restarted left shard, `shards` and `tables` would say "has lost its majority; drop its tables and restore them again". A drop or rename would not have waited for its fence.

| Option | Verdict |
|---|---|
| Only lower the log level | Leaves the false advice |
| The coordinator never counts a shard as lost while it is being absorbed | No: if both shards really are lost, their tables could never be dropped |
| **The node reports the replica as recovering while a sound left replica, at a later gen, holds its keys** | Chosen. It names the nodes that the left one waits for, and warns of nothing |

## Two measures of one size

Three of 216 chaos seeds (340059, 340199 and 340213) never became compact and balanced. Their shard ids had passed 300 in a cluster of a few dozen shards: one range was split and merged
without end, and a pending merge holds up all other balancing.

Sizes had come to be read from the tables' metadata, to avoid scans, while a split still measured its halves by encoding their pairs. In seed 340213 the split
accepted two halves of at least 1,024 KiB, which the metadata then put at 924 and 1,283. The first was small, so it was merged back, and the result was too large again.
It needs a shard of about twice the least size, so only small split sizes meet it. The cycle had been seen once before and left, as it seemed to cost nothing.

| Option | Verdict |
|---|---|
| Demand halves well above the least size | A margin that the estimate can still cross, and shards of 2 to 3 MiB would never split |
| Estimate the halves from metadata too | Unflushed writes are counted by replica, not by range, so a half's share is unknown |
| **Before calling a shard small by its stored size, measure it as a split would** | Chosen. It reads only shards that are about to be copied for a merge anyway |

With that, the three seeds passed once each, and none of 216 new seeds failed on small shards. `TestAHalfThatASplitAcceptsIsNotSmall` in `node` guards it.
