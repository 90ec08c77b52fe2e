# `table wait` passed half of a tenant if it began after the cancel

- **Found by** an independent test.
- **How it showed.** An application whose first wait had failed was restarted. Its second wait for `acme/*` succeeded with one table of two.
- **Cause.** A cancel left no trace of the names that it removed, and only a wait that had seen them missed them.
- **Fix.** The catalog keeps the names that a cancelled restore never opened, if it opened any (`catalog/unopened.go`). A wait that would succeed fails if it matches one. A name goes when a table takes it, and all go with the job's last table. If the job had not even written all its names, its prefix stands for them.
- **Rejected.** Failing every wildcard that matches a table of a cancelled job needs no record, but keeps whole tenants from starting. Keeping the names with the job's record would forget them after a few hundred backups.
- **Cost.** A new kind of record, from cluster version 7, of about 30 bytes a name. Nodes get the names with their copy of the list of tables.
- **Tests.** `TestAWaitSucceedsOnceWhatACancelLeftOutIsThere`, `TestEveryRequestTellsTheTruthInEveryState`, `TestACancelKeepsTheNamesThatItLeftOut`.
