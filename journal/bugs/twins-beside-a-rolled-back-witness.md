# A process and its clone both counted if a witness was rolled back while they ran

- **Found by** the argument for [twins](../cluster/twins.md), which called it impossible to fix, and shown by a script in the simulation.
- **How it showed.** A clone was proven by witnesses 1, 2 and 3. Witness 3 was rolled back in place, and forgot that it refused the original. The original then had its stamps witnessed by 3, 4 and 5. Two replicas applied different writes at one index.
- **The wrong argument.** The original sees just what it would see with a zone away and a witness that has crashed. That is true of the original. But the witness has witnesses too, and they can tell a crash from a rollback.
- **Cause.** [The list of runs](cloned-witness.md) already holds the original up, as three listed runs lack its stamps. Only one step let it go on: witness 3 said that its last run had ended, and it was unlisted at once. That run had ended, but its promise had not.

## The rule

1. **A run that may be a clone is proven by three only once their refusals are firm.** Each witness stores the run's epoch, and then has a stamp of its own disk witnessed. Four answers need nothing more, since three of them remember.
2. **A witness says that its last run has ended only after an audit:** its own witnesses hold no stamp that its disk lacks. A rollback to before a firm refusal fails that.

A run whose predecessor has ended skips the first rule. Its disk lists runs only if some earlier run on it shut all twins out, and a later twin has left stamps that it lacks.

| Tried | Why not |
|---|---|
| Use the proof as the audit | A proof needs admission, and the catalog may need this very witness to admit it. So the audit only reads. And a node with no replicas counts as repaired at once, whatever it has forgotten |
| Speak for all the earlier holders of the lock, as before | A run in between may have been repaired, which adopts the lost stamps. The model fails with this |
| Believe only a clean stop | A crash just as a zone is lost would stop writes |
| Prove a rebooted disk by three only if it lists no others | Every machine that is down when a zone is lost would wait for that zone |
| Keep a counter in the machine's memory, or in the lock file's times | A container's restart loses the first, and a volume's snapshot restores the second |

## A clean stop

A run that is asked to stop now records that as its last write. Its successor may then speak for it after a reboot too, with the same audit. So orderly reboots no longer wait for a zone that has just been lost, or for each other.

Both tests of quick stops then failed in about 3 seeds of 100, as the older one already had in 1 of 60. A call that hung on a witness's last run outlasted the stop. A stop now gives such a call up, and 150 seeds of each pass.

Coordinators never passed their lock's name on, so each restart had counted as a reboot. They now do.

## Cost

| | |
|---|---|
| A machine loses power while a zone is away | Its proof takes up to half a second longer, and one stamp at each witness. It waits if one of those cannot have a stamp witnessed |
| A process crashes within about 3 s of a zone's loss, and cannot be proven or crashes again at once | It counts as a reboot at that moment, so the disks that it witnesses wait too |
| A witness has no witnesses of its own, as with five nodes | Its restarts count as reboots |
| A clean stop | One more sync |

Reads, writes and restores are unchanged. The run's record has one new optional field.

## Tests

`model/ended.pml` holds in 3,401,640 states, and fails with each of three planted bugs. It takes the witness's own witnesses as one service, which `witness_twins.pml` checks.

`TestTwinsBesideARolledBackWitnessLoseNothing` plays the history. The simulation has a new spell for it, which `TestTwinsBesideAForgetfulWitnessLoseNothing` runs on 6, 7 and 9 nodes. Without either rule, replicas diverge in it.
`TestAWitnessEndsItsLastRunBeforeItIsAdmitted`, `TestAMachineMayRebootCleanlyAsAZoneIsLost` and `TestCleanRebootsInQuickSuccessionWhileAZoneIsAway` cover what must not wait.

12,000 new seeds of the simulation passed. On real processes, six nodes played the history: the original returned an overwritten value before the fix, and is now unavailable.
A node's crash, its clean reboot, and a coordinator's crash or reboot, each just as a zone was cut off, left the table and the catalog serving.
