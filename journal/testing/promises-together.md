# An independent check of the promises, with the new features together

A tester who wrote none of the code listed the manual's promises, and recorded what clients and operators sent and got back on real processes.
Earlier tests had taken the new features one at a time. The harness is not in this repository. Its four cores were overloaded, so no time here is a measurement.

## The record

Go and plain gRPC clients sent uneven gets, puts, conditions, batches, multi-gets, bulk writes and scans to three to nine nodes. Beside them ran restores with each
`--ready-copies`, mirrors, `--replace`, `--verify-only`, backups, a standing backup, killed prunes, revocations and drains. Faults came up to three at a time: kills, pauses, power cuts on ext4, partitions,
lost zones, clones, a failing store, and frozen, full, empty, old and rotten disks. All three coordinators lost their disks or were rolled back 19 times.

| Runs | Faults | Reads of a key | Conditional writes | Recovery points | Change-overs of a group | Wrong answers or lost writes |
|---|---|---|---|---|---|---|
| 19 | 891 | 2.9 million | 47,671 | 282 | 163 | 0 |

Four of those runs failed, since the cluster had not mended 100 s after rot (finding 5). One run had the race detector, which reported nothing.
The checker caught each of nine violations that were planted in a record, among them two winners of one condition, part of a batch, an old table after its group's change-over, and a stale point.

## Findings

Reading the code found the first four, and random faults none of them. Each was reproduced on a cluster, and has a test that fails without its fix.

1. **A prune kept a point that could not be restored, and deleted the sound ones.** It read only file pages, since table pages name no data. It now reads both. Pruning a day of points took 20.1 s instead of 19.5, in one run each.
2. **A table that was still restoring counted as restored** when a new cluster took a repository over. A standing backup that began then went on after the restore was cancelled.
   Its points counted as whole, so a prune deleted the only copies of the removed tables. Only open tables count now.
3. **A copy succeeded with a damaged point.** A bundle is copied whole, but checked only where the point at hand needs it. Once the source had been mended, a second copy trusted the bundle by its size.
   It now checks such parts in the destination. Copying the bundle again was rejected: that could put the source's later damage over a sound part.
4. **Restoring a point of some tables let a cluster take over the points of all tables**, with the same loss as in 2. The restored point must now have the backup's selection, or all tables.
5. **Rot in ordinary blocks stopped a shard's writes for up to 82 s.** [Pebble's search for a flipped bit](../bugs/rot-in-a-large-value.md) takes 0.75 s of processor time for a block of 40 KB, and the block's readers take turns.
   A scan held the replica's lock meanwhile, and an order waited for that inside the Raft loop. With later readers spared the search, the longest outage in the same four runs was 13 s.
   Two of them still had not mended after 100 s. In another, six readers were searching at once.
6. **With one of three nodes failing, a restore's summary can show leaders at 1.7 times the mean, and name no node.** The bound leaves that node out, and the summary's mean does not. This is not fixed.

Wrong guesses: one flipped bit in a root misleads neither a prune nor a copy, since roots are read twice. Empty and ambiguous arguments to the commands that delete were all refused.

## Not checked

Memory bounds, disk limits, `recover --shard` and `--gone`, cloned coordinators, upgrades, other clouds, clock skew and large clusters. Balance was checked exactly only without faults.

Seen in the code and not run: a prune does not look for the kept points' data objects, a restored partial point passes the check on taking over, and a copy trusts by size the objects of points that the destination already has.
[A later test](last-sound-point.md) ran those.

## Repeated after the last fix

On 648ead0c, with a new seed, four clusters gave 302,000 reads and 3,539 conditional writes, and broke no promise. The aimed cases held too.
The script still exited with an error: its first history had no replacement, so one violation could not be planted there. Planted in another of the four, it was caught.
