# Ended jobs kept their whole lists of tables

- **Found by** an independent test of restores.
- **How it showed.** After 400 jobs with 8,000 names each, every coordinator held 1.2 GB, also after a restart.
- **Cause.** The catalog bounded the number of ended jobs, and not their size. `status` likewise put every running job's list into one message.
- **Fix.** The latest ended jobs keep 16 MiB of long lists. Earlier ones keep 100 patterns of each list, and a hash by which a repeated command is still recognised. Failed backups have another 16 MiB, and one that is abridged can no longer be resumed.
  `status` first sent 100 patterns of each list, but these can have 4 KiB each, and it still sent all of `--first`. Past a budget in bytes, it now sends no lists.
- **Rejected.** Forgetting jobs by their bytes: a repeat with the same id would start anew after a few jobs. Cutting a list as its job ends: the command's own report would lack it.
- **Cost.** It begins with cluster version 5. A failed backup counts only once its objects have been deleted. A failed restore keeps its lists until it is resumed or cancelled, like a running one. It must, since its resumption reads the manifest by them. It also holds its failed tables' names, so repeats of its command do not add up. An abridged backup supersedes a failed one only if it had the same selection, or every table.
- **Test.** `TestEndedJobsKeepBoundedListsAndStillKnowTheirSelections` and `TestFailedBackupsKeepBoundedLists` in `catalog`, and `TestTheStatusOfManyJobsWithLongListsFitsOneMessage`.
