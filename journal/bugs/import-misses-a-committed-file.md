# `import` missed a file that a commit lists

- **Found by** an independent test.
- **How it showed.** Databricks's `_committed_` file listed two parts, and the one that was left was imported.
- **Cause.** Each file had to be listed, but not each listed file to be there.
- **Fix.** A file that is added and never removed must be in the folder.
- **Cost.** None.
- **Tests.** `TestAFolderThatLacksACommittedFileIsRefused`.
