# A thawed table stayed hidden among thousands of archived ones

- **Found by** an independent test of jobs.
- **How it showed.** Of 10,000 archived tables one was thawed and put first. It was still hidden after two minutes. With every tenth table thawed too, it opened.
- **Cause.** The leader [defers refused tables](archived-files-hold-up-other-tables.md) only if the store serves something, and judged that by 16 random files on each turn. It also forgot a hit, which each later shard needed again.
- **Fix.** It sweeps through the tables' first files, 256 on each turn, and likewise through the tables that are to go first. The file that it finds is tried first on later turns. The same case now opens in 6 s.
- **Rejected.** Always deferring: a backup that is archived as a whole, or a lapse of the credentials, would lose its plan.
- **Cost.** While the store refuses everything, up to 512 requests on a turn instead of 16; turns are a second or more apart. Without `job first`, finding one table among a million can take over an hour.
- **Not a bug.** A table with no files waits for its shard while the store refuses every file. The job is then meant to pause as a whole, and to keep its plan: counting such a table as served
  would let one empty table turn any lapse of the credentials into the deferral of all the others.
- **Test.** `TestTheOnlyTableThatIsServedIsFound` in `manifest`.
