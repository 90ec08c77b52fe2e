# A table that had lost two disks was taken for dropped (open)

**Found by** an independent test of recovery.

**How it shows.** The surviving coordinator missed a create. Two of the shard's nodes started on new disks, and then the catalog was rebuilt. `status` says that the table was probably dropped,
and `recover --shard all` leaves it out. Nothing is deleted, and the advice also names `recover --shard ID`.

**Cause**, by reading. A replica that is missing from a disk is a hint of a drop unless the disk is new. A disk counts as new only if its first orders came after the rebuild.

**Not tried,** for lack of time. A disk could store the revision of its first orders. If that is above the gen of the last copy's members, it never had the replica.

**Test.** `TestATableWhoseDisksWereReplacedBeforeARebuildDoesNotSeemDropped`, expected to fail.
