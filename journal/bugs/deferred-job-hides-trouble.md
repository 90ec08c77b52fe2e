# A job that waited for a thaw hid all later trouble with the store

- **Found by** an independent test of jobs.
- **How it showed.** A job waited for one archived file, and the credentials expired meanwhile. After the thaw, it and `status` still said that the file was archived.
- **Cause.** Only nodes that were loading reported trouble. The leader, which alone asks for [deferred tables](archived-files-hold-up-other-tables.md), logged any error that was no refusal and kept the old reason.
- **Fix.** Any error of its turn replaces the reason.
- **Test.** `TestAJobThatWaitsForAThawNamesLaterTrouble` in `test/e2e`.
