# A second stop just after a reboot made shards wait for an absent zone

- **Found by** a review of [the fix for cloned witnesses](cloned-witness.md).
- **How it showed.** With a zone away, a machine lost power, and its process crashed within a second of starting. Its shards then waited for the zone.
- **Cause.** After every reboot, a run deleted its disk's list of witnesses' runs before it did anything else. Without the list a proof needs four answers, and three witnesses were left.
  It did so because after a whole power cut all the listed runs are gone, and the list would keep three witnesses from witnessing any stamp.
- **Fix.** A reboot keeps the list, as a crash does. A run drops it only when it has turned out to be in the way: a group waits for the run's first stamp, three witnesses answer, and the others have been away for 10 s.
  It withdraws every listed run, and starts again within its process. Only a new run may drop the list, since the members must be able to tell copies with it from those without.
- **What keeping the list broke.** A clone that restarted at once knew that its last run had ended, so it did not ask for firm refusals, and its original could go on beside it. A run now asks for them unless its last run was repaired.

| Other option | Why not |
|---|---|
| Ask the listed runs before the epoch is stored | Their silence decides nothing, so it needs a timer, and a slow network at boot brings the wait back |
| Keep the list, but account for the run only later | A crash in between would make the next run wait for every absent member |
| Start again as soon as the list is stale | Machines that boot in turn would each start twice |

- **Cost.** After a power cut from which a zone does not return, processes may start once more when its first member is given up. Until then, one that has only three witnesses left cannot do without another absent member.
- **Tests.** `TestAProcessMayStopJustAfterARebootWhileAZoneIsAway` has lost its mark, and tries crashes and reboots at four moments. `TestACopyFromJustAfterARebootIsNotProvenByThree` demanded the wait itself.
  Two tests whose names begin alike now check what it protected, and `TestTwinsBesideAForgetfulWitnessLoseNothingIfTheCloneRestartsAtOnce` checks the clone. Each fails with its bug planted, as does `ended.pml`. 3,000 new seeds of the simulation pass.
