# `recover --shard` broke a last copy whose log held an unapplied split

- **Found by** an independent test of recovery, which lost two disks while a shard split under writes.
- **How it showed.** The command marked the only copy as broken for good, and then advised dropping its tables.
- **Cause.** A forced survivor dates its new list of members at the end of its log. A guard for late replicas refuses a split that is older than the list, since the right half would get the wrong members.
- **Fix.** The guard lets a sole member through. It is the only member of both halves, as it already was when the split was its last entry.
- **Cost.** None.
- **Test.** `TestAForcedSurvivorAppliesASplitThatItHadOnlyLogged`.
