# A table that had lost two disks was taken for dropped

**Found by** an independent test of recovery.

**How it showed.** The surviving coordinator missed a create. Two of the shard's nodes started on new disks, and then the catalog was rebuilt. `status` said that the table was probably dropped,
and `recover --shard all` left it out. Nothing was deleted.

**Cause.** A replica that is missing from a disk is a hint of a drop unless the disk is new. A disk counted as new only if its first orders came after the rebuild.

**Fix.** A disk stores the revision of its first orders, and its node reports that. If it is above the gen of the last copy's list of members, the disk never had the replica.

**Cost.** One optional record in the log database, and a number in each report. A disk that an earlier release began has none, and is judged as before.

**Tests.** `TestAReplicaThatIsMissingFromALaterDiskIsNoSignOfADrop`, and `TestATableWhoseDisksWereReplacedBeforeARebuildDoesNotSeemDropped` on real processes.
