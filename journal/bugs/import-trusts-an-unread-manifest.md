# `import` took Redshift's manifest as proof, and never read it

- **Found by** trying folders laid out as a warehouse writes them. None came from Redshift itself; the manifests followed its manual.
- **Showed as** a table of 10,000 rows in place of 20,000, and exit status 0, when a listed file was missing. Files of an earlier, larger unload were imported too. A manifest named `orders_manifest` was read as data.
- **Cause.** Only the name `manifest` was looked at.
- **Fix.** The manifest is read, and must list exactly the files whose names begin as its own does. An empty one proves nothing.
- **Test.** `TestAFolderMustHaveTheFilesThatItsManifestLists`.
