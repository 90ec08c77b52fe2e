# `import` mixed two versions of a file

- **Found by** an independent test.
- **How it showed.** A CSV that was overwritten, or an object that was replaced while its download broke, gave 600,000 old prices and 1,400,000 new ones, with exit status 0.
- **Cause.** Only folders were checked again, by whole seconds. A download resumed if the size was the same.
- **Fix.** Every input is checked again before the commit: an object by its ETag, and a local file by both its times of change, in nanoseconds. An open file, as on standard input or for `load`, is checked after it has been read. Any download resumes only with the same ETag.
- **Cost.** One more request for each named object. A `chmod` of an input fails the import too.
- **Tests.** `TestANamedFileThatIsRewrittenFailsTheImport`, `TestAnOpenFileThatIsRewrittenFailsItsRead`, `TestADownloadResumesOnlyInTheSameVersion`.
