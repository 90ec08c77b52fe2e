# `status` advised taking over from a cluster that served

- **Found by** an independent test.
- **How it showed.** `status` advised `--take-over` with no warning: from the stored reason of a backup that had failed before a failover, after a copy of the cluster's disks had taken over, and after the history of a lost repository was deleted.
- **Cause.** Only a later owner with another id counted as a sign of a rival, and a failed job's advice was repeated without a new check.
- **Fix.** Every sign gives the failover's warning: an entry that the cluster never recorded, a point that it did not add where it had added others, or a repository that it has given up. The problems of `status` leave the advice out of a failed job's reason, and say to repeat the backup.
- **Cost.** A cluster that has lost its coordinators gets the warning too. After a power cut, one with only single backups learns the advice from `backup`, and not from `status`.
- **Tests.** `TestStatusRepeatsNoAdviceToTakeOverFromAClusterThatServes`, `TestNeitherAClusterNorACopyOfItsDisksIsAdvisedToOustTheOther`.
