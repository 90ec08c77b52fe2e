# Restores were admitted far past a small data volume

- **Found by** an independent test of storage.
- **How it showed.** With 150 MB for `data/` and 1 GB for `packs/`, five restores of 80 MB were accepted. Overwrites that added no data then filled `data/`, and puts stayed refused.
- **Cause.** Packs counted only as a share of their own volume, but compactions can move each of their bytes to `data/`.
- **Fix.** For restores, repair and balancing, packs on another volume count on the data volume too (`Engine.Committed`), and that is what the node reports.
- **Rejected.** Counting them for every limit. A node that already holds too much would refuse puts with an empty `data/`, and no compaction would follow to free a pack.
- **Cost.** A large `packs/` no longer lets a node hold more than `data/` can. Such a node reads the size of each pack when it starts.
- **Test.** `TestPacksCountOnTheVolumeThatCompactionsMoveThemTo`.
