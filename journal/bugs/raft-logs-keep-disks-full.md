# Raft logs filled a disk, and dropping every table did not free it

- **Found by** an independent test of storage.
- **How it showed.** With one node stopped, overwrites in 24 shards filled the others' 300 MB log volumes. 90 s after all tables were dropped, 280 MB were still in use, and puts were refused on and off.
- **Cause.** Each shard kept 16 MiB for an absent member, whatever the disk's size. And deleting an entry writes a few bytes, which bring no flush or compaction.
- **Fix.** Every 5 s, and after each checkpoint, a node cuts its longest logs until all fit in a 32nd of their volume, and compacts them if enough is dead (`replication/logspace.go`). A leader keeps up to that whole share for a member that is catching up.
  Compactions of the log database also stopped for lack of room on the data volume, and not on their own. Each table now looks at its own volume.
- **Not enough.** The timer alone. At 70 MB/s of overwrites, logs still took 210 MB of a 300 MB disk between two looks. Writing the logs' share now brings a checkpoint.
- **Rejected.** An equal part of the share for each shard: one busy shard among thousands of idle ones would keep next to nothing. Cutting only at a shard's next checkpoint: an idle shard has none.
- **Cost.** Where the disk is under 512 MiB for each shard that is written to, a returning node needs snapshots sooner. Small disks compact their logs more often.
- **Tests.** `TestLogsKeepToTheirShareOfADiskAndGiveItBack`, `TestASmallDiskHurriesCheckpoints`, `TestOnlyTheLongestLogsAreCut` and `TestACompactionNeedsRoomOnItsOwnVolume`.
