# `import` left out a folder named `manifest`

- **Found by** an independent test.
- **How it showed.** Rows that were partitioned by a column with that value were missing, with exit status 0.
- **Cause.** The name of Redshift's list of files was matched against every part of a path.
- **Fix.** It matches only a file. The same test found that `--bad-rows` wrote beneath a bare mount point, which made that look mounted to every later backup. It now has the destination's check.
- **Tests.** `TestAFolderNamedManifestIsRead`, `TestBadRowsAreNotWrittenBeneathAnUnmountedShare`.
