# `export --from-disk` gave the table that used to have a name

- **Found by** an independent test of operators' tools.
- **How it showed.** After two renames, an export from two former keepers printed the wrong table as whole, and overruled a correct `--names` file.
- **Cause.** The latest catalog in the folders gave the names, however old it was.
- **Fix** (`diskTables` in `internal/cli/export_disk.go`). Each rename raises the table's fence in its shards, so a catalog's name counts only if its record is as late as that fence.
- **Test.** `TestAnOutdatedCatalogGivesNoTableTheNameOfAnother` in `test/e2e`.
- **Cost.** A table that was being renamed goes by its id.
