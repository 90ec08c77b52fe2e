# Planning shards by their rewritten size, and fewer, smaller catalog writes

## The problem

The planner packed tiny tables until a shard had 1 MiB of backup files. Nodes rewrite such files into one, which drops most of each file's 760 bytes of overhead.
The shard was then small, and the job waited for copies and merges: 101 of the 237 s of `thousand` in the fifth release.

## Options

| Option | `thousand` at scale 0.04, in floors | Verdict |
|---|---|---|
| As it was | 1.56, 1.59 | |
| **Plan by a low estimate of the rewritten size** | 1.11, 1.10 | Chosen |
| End the job before the merges, if the bound on small shards holds | 1.14, 1.13 | It still moves the data, and failed three of the simulation's tests |

Those figures are from prototypes on the fifth release. The estimate was then tried on real data: 12,000 Go source files of under 6 kB, one table each and a line to a pair, with `--shard-size 1MiB`.
The old planner made 22 shards, which were merged into 11. The new one made 13, of 1.2 to 2.0 MB, and none was merged. Tables that shrink much more than an eighth beyond their overhead are still merged, which costs only time.

## More real data

The estimate took seven eighths of what is left without the files' overhead. Real tables that lie side by side can have much more in common than that. Each set has one table for each text, and a line to a pair.

| Shards planned, and then merged away | Seven eighths | A half |
|---|---|---|
| 12,000 Go source files | 16, 0 | 9, 0 |
| 12,000 licence files, of about 1,000 different ones | 26, 8 | 15, 1 |
| 20,000 records of Debian packages, of 732 different ones | 10, 6 | 5, 0 |
| 6,000 copies of one licence of 11 kB | 34, 0 | 19, 0 |

A half put over 4,096 tiny tables into one shard, so the planner takes nine sixteenths. No fixed share holds for all data: many identical tables of a few hundred bytes shrink without limit, and are still merged.
Sampling the files would tell, but the plan must follow from the manifest alone, so that a new leader can finish it.

## Three smaller changes

Each was measured only as a prototype, at full size.

| Change | By itself |
|---|---|
| Compress log entries of 1 kB or more, which cross six nodes' links | 64,000 tables take 1.8 MB, not 3.9. No time is saved on fast links |
| Put up to eight steps of shards into one catalog write | Nothing at a tenth of the size. With compression, `many-shards` waits 3.3 s for keepers, not 10.9 |
| Rank witnesses without sorting all nodes, and only for sessions whose candidates have changed | 0.18 ms a ranking at 1,000 nodes, not 1.14. It had been half of an overloaded leader's CPU |
