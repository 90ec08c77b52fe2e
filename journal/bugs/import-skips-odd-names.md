# `import` left out objects with two slashes in their names

- **Found by** an independent test.
- **How it showed.** `orders//part-2.csv` was missing from the import of a bucket's folder, with exit status 0.
- **Cause.** The listing was written for backups, and drops every name that Longshore would not write.
- **Fix.** The importer has a listing that drops only empty folder markers, and refuses any other such name. Listings of backups still drop them, so that a stray object stops no prune.
- **Cost.** Such an object must be renamed. Reading it as it is would need every SDK and gateway to leave its path alone.
- **Tests.** `TestAFolderWithAnObjectThatCannotBeNamedIsRefused`.
