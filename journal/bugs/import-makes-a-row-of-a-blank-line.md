# `import` made a row of a blank line

- **Found by** an independent test.
- **How it showed.** Under `day=mon/`, with `--key day --key id`, a last blank line became a key. Under `id=5/`, with `--on-duplicate last`, it replaced a value.
- **Cause.** [An earlier fix](import-drops-a-partitions-empty-row.md) kept an empty row if any column of the key was a folder's.
- **Fix.** Such a row is skipped unless folders give the whole key. If they do, it counts if it has quotes, or has separators and is the file's only row. Any other is refused.
- **Cost.** If folders give the whole key, a file of one column may have no blank line, since a null looks the same.
- **Tests.** `TestAnEmptyRowIsSkippedIfItsFolderGivesOnlyPartOfAKey`, `TestALineThatMayBeBlankOrItsFoldersRowIsRefused`.
