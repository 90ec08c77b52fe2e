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

## Three smaller changes

Each was measured only as a prototype, at full size.

| Change | By itself |
|---|---|
| Compress log entries of 1 kB or more, which cross six nodes' links | 64,000 tables take 1.8 MB, not 3.9. No time is saved on fast links |
| Put up to eight steps of shards into one catalog write | Nothing at a tenth of the size. With compression, `many-shards` waits 3.3 s for keepers, not 10.9 |
| Rank witnesses without sorting all nodes, and only for sessions whose candidates have changed | 0.18 ms a ranking at 1,000 nodes, not 1.14. It had been half of an overloaded leader's CPU |
