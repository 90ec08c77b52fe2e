# `export --from-disk --names` gave a replaced table under the live one's name

- **Found by** an independent test.
- **How it showed.** The names were saved before a `restore --replace --keep-old`. The export of `orders` exited with 0, and printed the table that had been replaced.
- **Cause.** Only the names in a catalog's copy were checked against the shards' fences. A file had no versions to check.
- **Fix.** `tables --json` prints versions, and `fromdisk` checks every name in one place. A file without them names only tables that were never renamed.
- **The same kind, by reading.** Ids are small numbers in every cluster, so a drill's file named production's tables. Each row now has a hash of its cluster's id, and another's is refused (`TestANamesFileOfAnotherClusterIsRefused`).
- **Test.** `TestAnOutdatedCatalogGivesNoTableTheNameOfAnother` in `test/e2e`.
