# A slow multi-get of one key group could stall its shard for 15 s

- **Found by** the developer of the request budgets, by reading. It was not seen on a cluster.
- **Cause.** A key group is read at one moment, under the replica's read lock. Once a split, a drop or a rewrite waits for that lock, so does every later read and write.
- **Fix.** After its first second, the read fails with `UNAVAILABLE` if such a change waits, and the client repeats it.
- **Rejected.** Reading from a view, with no lock: a second way to read keys, which also keeps dropped files on the disk.
- **Cost.** Such a read starts again after each change of its shard.
- **Test.** `TestASlowReadOfAKeyGroupGivesWayToAChangeOfItsShard` in `internal/node`.
