# The original of a cloned witness could prove an old disk

- **Found by** an independent test of replication.
- **How it showed.** A witness was cut off with two others, and started from a snapshot on the other side, where a write was acknowledged. That side died, and a member returned with an older disk. The three that were cut off all
  vouched for it, and the write was lost. The same lost a table through a coordinator's old disk. The second release has it too. A removed node that still runs, once its name has been reused, is such an original too.
- **Cause.** Three witnesses hold a stamp and three may prove a disk, so the two sets may share only one name. That witness counted as sure for its whole run, even after another run had taken stamps in its name.

## The rule

A disk lists the run of each witness that it has reached. Four answers prove it, or three from listed runs. **A stamp is witnessed once four hold it, or three do and fewer than three listed runs lack it.**

A host withdraws a run that has been replaced, or that is 2 s behind three others in answering. Older copies of the disk still accept that run, so it stays listed until the stamp that withdraws it is witnessed. Once a zone's two
witnesses are off the list, the other three can reboot in turn as before. Reads ask their witnesses by the same rule.

A witness that holds the very file lock that its last run held, in the same boot of the kernel, knows that run to have ended, and says so. It then leaves the list at once, so a crash or restart of a process costs nothing.

A host that has rebooted, or has fewer than three usable runs left, deletes its list from the disk before it stores its new epoch, and uses it for that one proof. The first version kept it. After a power cut from which a zone did
not return, all five listed runs then lacked every stamp, and the catalog could not even record that the zone's nodes were gone. Dropping the list is safe: a proof disproves the earlier copies, and a run without one asks every member,
who [then doubt them](old-disk-names-other-witnesses.md). Ignoring the list in memory alone is not, as a copy from just after the start would account for the run.

## Why something must wait

Take six nodes in zones {a, f}, {b, e} and {c, d}, and b's disk.

1. {c, d} is lost just as e's machine reboots, and b goes on with a, f and the new e.
2. {a, f} is lost just as b crashes, and c, d and e prove b's disk.

The bug is both at once, with a clone for the new e and a copy for b's disk, and each side sees exactly what it sees in its own history. No rule can allow both. The first now waits.

| Other option | Why not |
|---|---|
| A witness is sure only if its own witnesses have since confirmed its run | This was the plan. The original's witnesses are c, d and b, and b's old disk has forgotten the clone. Without b's word, nobody is ever proven while a zone is away |
| Always four answers | Every restart during a zone's outage would wait for the zone |
| The second history waits | Its window is as long as b is down, and not 3 s |
| Take a proof back when a late answer shows a stamp that the disk lacks | By then the replicas have voted, and in the bug that answer never comes |
| Only a clean stop shows that a run has ended | A process that crashed just as a zone was lost would stop writes, which P11 forbids |

If the catalog itself waits, it cannot record that anyone is gone. `status` used to point only to `recover --help`, and so to a rebuild. It now advises restarting the coordinators that are left, which drops their lists.
They then name the absent coordinator, and `recover --gone` for it and for the zone's nodes ends the wait. That was checked on real processes.

### Two more waits that stay

**A second stop before the proof.** A run that follows a power cut deletes the list before it does anything else, since it cannot yet know whether it will be proven or repaired by its members. Stopped in that second, it leaves a disk that needs four answers.
Safety does not demand this wait, only that no copy both has the list and accounts for a run that ignored it. It was [fixed later](second-stop-after-a-reboot.md), by a form of the second of these options:

| Option | Cost |
|---|---|
| Keep the list, as after a crash of the process | Tried. It ends this wait, but after a power cut from which a zone does not return, giving up a member is no longer enough. Two tests of that fail |
| Keep it, and start again without it if too few listed runs answer | After every power cut the third witness answers before the fourth, so it needs a timer, or restarts everything twice |
| Ask the listed runs before the epoch is stored, and keep the list if they answer | Probably the best. Opening a host would wait for the network, which the simulation cannot yet express |

The known issue once also covered a clean reboot just after a witness's. Its test rebooted that witness in the moment in which two others were lost, which is the first history above. So that wait is needed, and the test now demands it.

**Reads without a member and three witnesses of another.** Let A and B be present, and C and three of B's witnesses absent. Those four could have proven a clone of B and taken writes with it, as P11 demands of them. A and B see the same either way, so no read of theirs is safe without clocks.

## What stays

- The rule left one history open: a witness that is rolled back in place, beside twins. [A later fix](twins-beside-a-rolled-back-witness.md) closed it. Since then a clean stop also shows that a run has ended, and a reboot below means one without it.
- Two witnesses of one disk that both have twins are two old disks.
- A node that was given up with `recover --gone` is taken to have stopped, as its question says. If two of a disk's witnesses are, the other three suffice.

## Cost

| | |
|---|---|
| A witness's machine reboots within about 3 s of the loss of two others | Groups with an absent member wait until one of the two returns or both are given up. `status` says `witnesses_away`. |
| A zone is away, and a process stops between its machine's reboot and its proof | It waits for the zone, as after two restarts that overlap |
| A witness restarts, falls silent or returns | One to three more stamps for each disk that it witnesses |
| Other systems than Linux | Every restart counts as a reboot |
| The first start after an upgrade | The disk lists no runs yet, so it needs four answers. Upgrade while every zone is present |

## Tests

The simulation's new spell, in which a witness has a twin beside another's rollback, failed 21 of 381 seeds before the fix. `model/witness_twins.pml` fails with the old rule and with three other planted bugs.
`listed_test.go` plays the history with a clone and with a reused name, and the restarts that must not wait.

The simulation's `restart` now keeps the machine up, and every other crash is a reboot. The spell that loses a zone still restarts a process at once, with the same demands, and now also reboots a machine 4 s later.

With the fix, the model holds for three stamps (26,553,540 states), and for two with six witnesses. 100,000 new seeds [passed](../cluster/replication-simulation.md). The random faults missed two planted bugs in 600 seeds, so scripts play those.
On real processes, the history lost a table before the fix, and now waits and names the two witnesses. An independent checker of old and empty disks ran for 8 minutes on nine nodes: 184,907 reads and 151,884 writes, with no wrong answer and no stall.
