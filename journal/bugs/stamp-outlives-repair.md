# A stamp from before a repair disproved a sound disk

- **Found by** the simulation (one seed of 100,800), and on real processes by an independent test of replication.
- **How it showed.** A disk was emptied and repaired while one of its witnesses was away. After a later power cut, its shards waited for an absent node. The seed had been put down to a change of witnesses, wrongly.
- **Cause.** A repaired disk took in only the stamps that it was shown. The absent witness held a later one, or one of a run that the others had dropped, and one stamp that a disk lacks disproves it.
- **Fix.** Runs are [ordered](../cluster/twins.md) now. A disk records the last run in which all its replicas recovered, which makes up for every stamp of an earlier run, seen or not.
- **Rejected.** Taking in every count of each run that the disk has heard of. That mends the seed, but not a run that only the absent witness remembers.
- **Test.** `TestAStampFromBeforeARepairDisprovesNothing`. The seed itself no longer plays the same history, since the simulation has new faults.
- **Cost.** One more stamp after each start. Stamps that the earlier release wrote have no epoch, and can still disprove a disk once.
