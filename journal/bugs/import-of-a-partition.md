# `import` took one partition of a Delta table, with its deleted rows

- **Found by** an independent test, with hand-made folders.
- **How it showed.** The table's folder was refused. Its `day=monday`, or Iceberg's `data`, was imported with exit status 0, as was a partition of a job that still ran.
- **Cause.** Only the entries under an argument were searched for a log or `_temporary`.
- **Fix.** `importer/enclosing.go` looks for a log in every folder above an input, and for `_temporary` above its files and partitions. A folder that may not be listed shows nothing.
- **Test.** `TestPartOfATableIsRefusedAsTheWholeIs`.
