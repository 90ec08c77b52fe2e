# `cert revoke` reported success while nodes still served the name

- **Found by** an independent test of credentials.
- **How it showed.** Two nodes were cut off from the cluster, but not from an application. They acknowledged its writes 25 s after the command had exited with 0.
- **Cause.** The command returned once the catalog had the name.
- **Fix.** The leader then asks every process until it refuses the name. After 10 s the command names the rest and exits with 1. Nothing can tell nodes that are cut off, so the advice is to stop them.
- **Cost.** With a process down, the command takes 10 s and exits with 1, since from outside that looks like a partition.
- **Test.** `TestARevocationOutlastsRestartsAndAForcedRecovery`.
