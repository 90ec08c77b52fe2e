# A disk with no inodes left lost its reads

**Found by** an independent test of storage.

**How it showed.** Another program used up the inodes of three disks whose bytes were 1% used. After a few hundred kB of puts, one ended with an unknown outcome, and then no key could be read.

**Cause.** Room was measured in bytes alone, so puts were accepted until a database needed a new file. It waited for one, the node counted as stalled, and it gave up leading.

**Fix.** A disk that has used over 95% of its inodes counts as that full, so puts are refused and `status` names it. The reserve also holds 16 empty files, and gives them up with its bytes.

**What failed.** Counting inodes alone left the reproduction failing: the last inodes went faster than the next measurement, one put got through, and the one inode of the reserve file was too few for a new log and its seal.
Using the share of inodes at every level was rejected. A disk with half of them used would seem to have room for only 35% of its size.

**Tests.** `TestADiskThatRunsOutOfInodesIsFull` and `TestADiskWithNoInodesWritesOnItsReserve`.

**Cost.** A second `statfs` in each measurement, and a folder `RESERVE-INODES`, which earlier releases ignore.
