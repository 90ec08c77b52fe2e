# `import` dropped the column of `day=monday`

- **Found by** an independent test.
- **How it showed.** It was missing from CSV files that a wildcard named, and from any file with a column that differed only in case.
- **Cause.** Named text files were a special case, and the search for a clash ignored case.
- **Fix.** Every file gets the columns of its path, and only the exact name replaces one. The digest of an input with partitions has changed, so that a join does not mix parts made by both rules.
- **Cost.** Rows of a named file below such a folder gain a column.
- **Tests.** `TestOnlyAColumnOfTheSameNameReplacesAPartition`, `TestAFolderIsReadAsAJobLeavesIt`.
