# `table wait` passed half of a tenant if it began after the cancel

- **Found by** an independent test.
- **How it showed.** An application whose first wait had failed was restarted. Its second wait for `acme/*` succeeded with one table of two.
- **Cause.** A cancel left no trace of the names that it removed, and only a wait that had seen them missed them.
- **Fix.** The catalog keeps the names that a cancelled restore never opened, if it or an earlier job has opened part of the same backup under the same prefix (`catalog/unopened.go`). A wait that would succeed fails if it matches one. A name goes when a table opens under it, and all go once no table of that backup is left under its name. If the job had not even written all its names, its prefix stands for them.
- **Two flaws in the first fix,** found by another independent test. It counted only the cancelled job's own tables, and forgot a name when a hidden table took it, so a cancelled retry passed. And it looked for the job's last table only after a drop, so a wait failed for good after a replacement. The review now follows every change of the catalog, at the cost of one look-up for each such job (`TestAWaitMissesOnlyWhatACancelLeftOutOfAnOpenBackup`).
- **A third,** found by a third test. A rollback of the open part to the same backup ended the guard. The names now pass to any job of that backup that still has a table.
- **Rejected.** Remembering the names of every cancelled restore would fail `table wait '*'` for good after a cancelled drill. Failing every wildcard that matches a table of a cancelled job needs no record, but keeps whole tenants from starting. Keeping the names with the job's record would forget them after a few hundred backups.
- **Cost.** A new kind of record, from cluster version 7, of about 30 bytes a name. Nodes get the names with their copy of the list of tables.
- **Tests.** `TestAWaitSucceedsOnceWhatACancelLeftOutIsThere`, `TestEveryRequestTellsTheTruthInEveryState`, `TestACancelKeepsTheNamesThatItLeftOut`.
