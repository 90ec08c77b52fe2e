# An independent test of the standing backup, replacement and the runbook

A model that had not written this code ran these checks on real processes. The harness is not in this repository.
The machine's load average was 130 to 450, so traffic was thin and no time here is a measurement.

## What held

**Points.** A checker recorded when each write, delete, create, drop, rename and `--replace` began and ended. For each point of `--every 1s` it
looked for one moment, no later than the point's time, that fits every pair and table name. Without one-off backups, that moment also had to follow the previous point.
Runs of new keys made shards split and merge. Prunes, copies and restores of recent points ran throughout, and the kept and copied points were read again at the end.
With one write in 500 recorded but not sent, it flagged the points.

| Run of about 200 s | Acknowledged writes | Checks of a point | Wrong |
|---|---|---|---|
| Encrypted; kills, pauses, partitions, store outages, new nodes | 59,025 | 171 | 0 |
| Keys with 80 bytes in common; old and empty disks, all processes killed, lost coordinators; one-off backups | 62,284 | 323 | 0 |
| Encrypted; 21 power cuts on ext4; one-off backups | 95,124 | 388 | 0 |
| Encrypted; a store that fails, cuts and corrupts; partitions, a drain | 50,839 | 178 | 0 |

The longest time without a point was 21 s, during four faults in a row. A point's time was at most 0.25 s after the last moment that fitted it.
With no writes under way, the newest point also equalled `verify` after each of these: 8 rounds of changes among 12,000 to 14,000 tables, renames into and out of a selection,
`recover --shard` from an old copy, and a missing object, a rotten root or a deleted repository that a one-off backup had mended.

**Replacement.** 50 tenants of four tables were replaced 45 times, of which 7 were cancelled, under kills, pauses, partitions, store outages, old and empty disks and lost coordinators.
Of 149,000 answered requests, none got an old table after any had got its tenant's new one, none got `no such table`, and each acknowledged write was in exactly one kept or live table.
Without `--group-by`, the checker found a mix.

**The runbook** was enough to go back to a time, to put 50 tenants back and to use `--verify-only`. Standing backups, prunes, copies and restores worked on fake-gcs-server and Azurite, with URLs from the page on stores.
It did not say that `backups` needs the key, that older backups then need `--plaintext`, or where other clouds' URLs are described, and it advised an `--exclude` that a running standing backup cannot take.

## What did not

Both faults lay between jobs, where each point is right by itself, and were found by reading the runbook against the code.

**`--full` mended nothing beside a standing backup.** A point is dated at its cut. So by the time a full one was stored, the standing backup had newer ones, and never took it as
a parent. Every later point kept the rotten file, and a prune deleted the only whole point.

- Chosen: a point records its `origin`, the full point that it descends from. If the catalog has a later full point than the newest point's origin, that is the parent, or if it has been pruned, there is none.
  The rule keeps no state, so a point that was under way cannot undo it.
- Rejected: pausing the standing backup during a full one, which leaves hours without a point. A flag on the job, cleared by the next point, which a third job can race.

**A lost cluster that came back added stale points.** Its standing backup resumed by itself, and passed the check on taking over, since its tables had the same names as its replacement's.
The two clusters' points alternated, `restore` chose whichever was newest, and `status` saw nothing wrong.

- Chosen: a cluster that has added points stops at another cluster's later one, unless it has restored a whole point of that cluster. It looks at every point since its last parent, so being the later of two in each minute does not hide the other.
- Rejected: stopping at any other cluster's point. One point that the old cluster had under way would then stop the new one.
- Left: if two clusters have each restored the other's points, and both keep their jobs, their points still alternate.
