# `table wait` said that a restore had failed, after a rebuild that it outlived

- **Found by** an independent test of the fixes to `recover --catalog`.
- **How it showed.** The catalog was rebuilt during a restore, which went on and succeeded. `table wait` and the Go client's wait failed, saying that a table that was being restored was gone.
- **Cause.** Waiters know tables by id, and a rebuild gives unreported tables new ones.
- **Fix** (`renumber` in `internal/coordinator/catalog/leap.go`). Such a table keeps its first id for waiters, as a deferred one already did.
- **A regression, found by an independent test of the fix.** A `recovered-ID` table has that same id, so after a cancel it passed for the table that was gone. Waiters now count only tables that a job restores.
- **Cost.** One more number in those tables' records.
- **Tests.** `TestWaitersKnowARestoringTableByItsFirstIDAfterEveryRebuild` and `TestAWaitSucceedsOnlyIfEveryTableThatItSawRestoringOpens`.
