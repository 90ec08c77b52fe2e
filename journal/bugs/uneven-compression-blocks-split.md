# A shard of ten times its size was not split if half of it compressed well

**Found by** an independent test of restores: 100 MB of zeros and then 40 MB of random values stayed one 40 MB shard, with `--shard-size 4MiB`.

**Cause.** The leader tried one key, halfway through the logical bytes. One half was under 1 MiB stored, which it took for "cannot be split".

**Fix.** If a part is small, the search goes on by bisection in the other direction. That needs a true answer to "is it small?", and sampling
4 MiB in every 32 could miss all the random values. So a measurement now encodes every pair until it has 4 MiB of output, and samples only after that.

**Test.** `TestAShardIsSplitHoweverUnevenlyItCompresses` in `node`.

**Cost.** Such a shard is read a few more times for its split, and data that compresses very well is encoded in full.
