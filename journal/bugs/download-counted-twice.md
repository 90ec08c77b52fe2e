# A slow download was moved between nodes for ever

- **Found by** an independent test, on empty ext4 disks with no fault.
- **How it showed.** A file of 200 MB on disks of 400 MiB never loaded. In 120 s the job moved 122 replicas "for disk space", each from zero.
- **Cause.** A large part of a pack gets all its blocks at its first write. The disk then reports them as used, while the leader still counts them as to come.
- **Fix.** A node leaves out of the usage that it reports whatever its packs have on disk beyond what it has reported as fetched (`Loader.Allocated`). So each byte is counted once, under any leader.
  A disk past 95% is reported as it is, since it refuses writes whatever has filled it. The loader's own check after a failed write counted them twice too.
- **Rejected.** A second field in the report would cure nothing until the leader is upgraded, and each reader of the usage would have to choose.
- **Cost.** During a load, `status` can show a disk as less full than `df` does.
- **Test.** `TestASlowDownloadThatFitsIsNotMovedForRoom` in `test/whole`.
