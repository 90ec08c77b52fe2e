# After an upgrade, a first-release job named a table that it never restored

- **Found by** an independent test of the operator's tools.
- **How it showed.** `job tables` gave a renamed table's present name as its name in the backup, and the report read as a restore of everything although it had `--exclude`.
- **Cause.** The first release recorded neither the earlier name nor the selection, and the report fell back on the present name and on silence.
- **Fix.** The name is left empty, with a note that says why, and the selection comes from the job's request. Finding the true name would need the backup's manifest, which may be gone; the checksum in the same row identifies the table.
- **Test.** `TestAJobOfTheFirstReleaseIsNotMisreported` in `internal/coordinator`.
- **Cost.** None.
