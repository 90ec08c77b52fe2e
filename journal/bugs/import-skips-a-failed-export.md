# `import` passed over a failed export in a folder

- **Found by** an independent test.
- **How it showed.** The empty file of a killed export was refused by name, but skipped in silence in a folder, so the backup lacked a table.
- **Cause.** Every empty file in a folder was taken for one of Spark's empty parts.
- **Fix.** An empty file is skipped only with `--table`, and under a `_SUCCESS` file or a manifest. A warning names each.
- **Cost.** With `--assume-finished`, empty files must be deleted first.
- **Tests.** `TestAnEmptyFileIsSkippedOnlyAsAPartOfAFinishedJob`, `TestAFolderIsReadAsAJobLeavesIt`.
