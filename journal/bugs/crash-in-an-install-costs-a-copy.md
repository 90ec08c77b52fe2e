# A crash in a snapshot's install cost a copy, and one lost disk then lost the shard

**Found by** a developer, who followed up the cause that [two earlier](log-cut-beside-a-dataless-member.md) [fixes](offer-beside-a-dataless-member.md) had only guarded.

**How it showed.** On real processes, a lagging replica was killed while `strace` held its install, and the leader's disk was emptied.

| The third replica | Before | After |
|---|---|---|
| Held only the log, and the leader's node had been drained meanwhile. The new leader's log began too late, which neither guard prevents | No current copy was left, against P7 | Every key read back |
| Had rotten blocks | The table stayed unreadable, although the lagging replica had held the restored keys. With the install left to end, all was repaired | Every key read back |
| Was a restore's late replica with no room, and the backup was gone | The shard was lost, against [the manual](../../docs/restore.md#tables-open-before-their-last-copy) | Every key read back |
| The same, with the backup | Nothing was lost: it loaded the backup and replayed its whole log | Not run |
| Was late, and had room | Nothing was lost: it had been copied from the leader while the lagging member was away | Not run |
| Was sound, and was killed with the others | Nothing was lost. A replica installs only a committed position that it lacks, so both others have that in their logs | Not run |

**Cause.** The log and the data are in two databases. An install deleted the log, replaced the data, and stored the new position. After a crash in between, nobody knew which data was there, so it was swept away with the staged files.

**Fix.** A snapshot that replaces anything is made durable first, and keeps its files until the new position is stored. The write that deletes the log also stores a list of those files and the record that is to follow.
A node that finds them at its start installs the snapshot again, before it takes orders. It never needs to know whether the first try took effect. If a file is missing, the replica starts empty as before.
The staged tables are also opened before the log goes, so a disk that cannot read keeps its old copy.

| Rejected | Why |
|---|---|
| Refuse a snapshot unless two other copies are known | The member that a shard needs most could never catch up. Damage is often not known, either |
| Keep the log, and go back if the data was not replaced | That needs a marker in the same ingest, and an install may already have erased the neighbour that the old log is to absorb |
| Take a staged file that is gone as proof of its ingest | Whoever emptied that folder would make old data pass for new |

**Cost.** One sync of a folder and a rename for each table, for snapshots that replace a copy. Two fields in a replica's record that last only during an install, so the saved set of format 5 is unchanged. The two guards stay.

**Still open.** The fields wait for cluster version 5, so a crash [before `upgrade finish`](../../README.md#known-issues) still costs the copy. So does a disk that begins to fail during the install and goes on for 5 s, which counts as that disk's loss.
`export --from-disk` does not read an unfinished install, but [names it](export-denies-an-unfinished-install.md). Starting the node once finishes it.

**Tests.** `TestACrashInAnInstallAcrossASplitCostsNoCopy` and `TestACrashInAnInstallAcrossAMergeCostsNoCopy` cut the power before each sync, and are expected to fail at version 4. `TestACrashInAnInstallIsNoLostDisk` now runs at both versions.
`TestAReplicaKeepsItsCopyWhileItCannotReadASnapshot`, and `TestAPreservedSnapshotOutlastsPowerCutsAndItsOwnInstall`. The simulation fails a seed in which a replica runs on empty after a crash in an install.
Seeds 40,000,000 to 40,003,999 passed with and without full disks, and resumed 434 installs.
