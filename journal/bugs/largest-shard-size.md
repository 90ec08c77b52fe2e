# A restore with the largest shard size never ended

- **Found by** an independent test, which sent the largest 64-bit number, as a program that means "no limit" might.
- **How it showed.** The tables opened, and the job waited for ever to split a shard of 1.3 MB.
- **Cause.** A shard splits at one and a half times its size, which overflowed. Only the planner bounded the size.
- **Fix.** The request gets the planner's bound of 4 TiB where it is checked, so the catalog's rules stay as they are.
- **Cost.** None.
- **Test.** `TestARestoreWithTheLargestShardSizeEnds`.
