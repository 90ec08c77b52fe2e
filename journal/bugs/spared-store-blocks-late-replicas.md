# Two late replicas that could not be filled kept the others from asking for snapshots

- **Found by** an independent test's reading of the code, and then shown in a unit test. It was not seen on real processes.
- **Cause.** While a job gets on, only two late replicas give the backup up. A download that the store had not failed counted as getting on, also if it sent no requests because the store was being spared.
- **Fix.** Such a download does not count. It costs nothing.
- **Test.** `TestUrgentReplicasThatCannotBeFilledHoldUpNoOthersWhileTheStoreIsSpared` in `load`.
