# An outage of reads made every node set its disk aside

- **Found by** a developer who was about to reuse the test for [bad sectors](bad-sector-at-start-up.md). No release has it.
- **How it showed.** Reads of the log database's tables failed on all three nodes for 30 s, while writes worked. Each node started empty, and `status` said that the shard had no whole copy.
- **Cause.** [An earlier fix](damage-that-checks-missed.md) took a file that failed four times in 3 s, between successful writes, for a bad sector. An outage of reads alone looks the same.
- **Fix.** Nothing on one machine can tell the two apart, so the check no longer gives the disk up. It only ends the run. The next opening meets the same error, and the disk is set aside
  only if the catalog and every shard serve without that process. Nodes that fail together each find that they do not, and wait.
- **Rejected.** A longer wait, or a test read of another file. Both only make the outage that empties every disk longer or narrower.
- **Tests.** `TestABadSectorBreaksTheLogDatabaseButAnOutageDoesNot` in `internal/storage/engine`, and `TestAnOutageOfAllLogsSetsNoDiskAside` in `internal/node`.
- **Cost.** A bad sector's repair begins about 4 s later. An outage that strikes one node, or one node first, can still cost that node a refill.
