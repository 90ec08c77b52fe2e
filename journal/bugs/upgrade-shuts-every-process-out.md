# A rolling upgrade shut every process out, if the fifth release had revoked `shared-node`

- **Found by** an independent test.
- **How it showed.** A cluster of the fifth release restored the backup of one that had moved to named credentials. It served until it was upgraded, and then went down for good.
- **Cause.** That release takes any name, and refuses no process for it. The next one did so at any cluster version.
- **Fix.** That one revocation counts only from data folder format 6, and `upgrade finish` is refused while a process would fall under it.
- **A gap in that fix.** A process on an empty folder took the shared credentials until it heard the cluster's version. Lists and loans now say whether their sender refuses them (`TestAnEmptiedProcessRefusesTheSharedCredentialsIfAnotherDoes`).
- **Test.** `TestTheFifthReleasesRevocationOfSharedCredentialsWaitsForTheUpgrade`.
