# `import` read files that a Databricks job had overwritten

- **Found by** an independent test, with a hand-made folder. No real output of Databricks was tried.
- **Cause.** Only the names of the `_committed_` files were looked at.
- **Fix.** They are read, and a folder with a file that they remove or leave out is refused. Leaving it out silently would rest on a format that nobody has checked.
- **Test.** `TestAFileThatNoCommitKeepsIsRefused`.
