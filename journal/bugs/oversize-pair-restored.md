# A table with a pair that no client could read was reported as restored

**Found by** an independent test of restores from other programs' backups. Pebble's writer takes a value over 16 MiB or a key over 64 KiB.
The restore succeeded; `get`, `scan` and `export` then failed at that pair, and a backup of the table never ended.

**Cause.** Only the full check of a file applied the limits, and columnar files and shards of tiny files are spared it. The read-back saw every
pair, but checked no length. A backup took the writer's refusal for passing trouble.

**Fix.** Both paths of the read-back apply `backup.CheckPair`. A breach is a doubt like any other, so the files are checked in full, and the table fails with
the file's name. A backup that meets such a pair, restored by an earlier release, fails with the shard, the key and the limit.

**Tests.** `TestAPairBeyondTheLimitsIsDamage` in `load`, and `TestAPairBeyondTheLimitsFailsACopyForGood` in `upload`.

**Cost.** Three comparisons for each pair that is read back.
