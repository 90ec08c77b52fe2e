# A shard that split at a restored file's last key could never be copied

**Found by** two independent tests, one of repair and one of restores on random shapes. A lost copy was never replaced, a drain
hung, and an 18 MB restore onto seven healthy nodes never ended. `status` said that nothing needed doing.

**Cause.** Unchanged attached files travel as they are, and the sender took Pebble's word for which are whole. `ScanInternal` cuts
a file only if the span ends *before* its last key. When the span ended *at* that key the file was sent whole, and the receiver rightly refused
it, twice a second, with a line in the debug log. At the other edge, a file cut at its start kept its whole size, so the right half
arrived with a dead part that was counted as live and never freed.

**Fix.** A file travels only if its own first and last keys are its bounds, and lie in the span (`engine.mayTravel`). Asking the file
also catches those that an earlier release sent with a dead start.

Any copy that keeps failing, for three tries and 10 s, is now a warning in the leader's log, a note on the shard and its job, and the
problem `shard_copy_stuck`. Every other try then sends plain pairs. The leader reports this, since the receiver may never see the tries.
It does not hand the leadership to another sender: every replica has the same files.

**Tests.** `TestBothHalvesAreCopiedWhereverASplitCutsAFile` and `TestACopyCanTravelAsPairsAlone` in `engine`, and
`TestACopyThatKeepsFailingIsReportedAndTriesBothWays` in `node`.

**Cost.** Two more block reads for each file that is sent. One new field in a replica's report.
