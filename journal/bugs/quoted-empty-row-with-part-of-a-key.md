# `import` skipped an empty row whose folder gave part of its key

- **Found by** an independent test.
- **How it showed.** With `--key day --key sku` and a folder `day=mon`, the row `"",""` was left out with exit status 0, although `"","y"` is stored under the same key.
- **Cause.** An empty row counted only if folders gave all of its key.
- **Fix.** One in quotes counts if they give any part. One without quotes is still taken for the padding that spreadsheets add, since its own part of the key is empty.
- **Cost.** None.
- **Test.** `TestAnEmptyRowInQuotesIsKeptIfItsFolderGivesPartOfAKey`.
