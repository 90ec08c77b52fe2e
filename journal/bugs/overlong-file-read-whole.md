# A data file that was far too long was read to its end

- **Found by** an independent test, which replaced a file of 760 bytes with one of 64 GiB.
- **How it showed.** The restore named no file for minutes, and the sound table in the same shard stayed hidden. The nodes read 93 GB in 45 s under a rate limit of 1 MB/s, and `status` blamed their processors.
- **Cause.** Before a node calls a file damaged, its peers read that file too. They hashed the whole object, and compared its size only afterwards.
- **Fix.** A peer stops one byte past the size in the manifest. The check that the store still serves the backup's root had the same mistake, and stops past the largest root.
- **Cost.** None.
- **Test.** `TestAFileThatIsFarTooLongIsNotReadToItsEnd`.
