# `s3://b/a%20b` named another backup than it does for the AWS tools

- **Found by** an independent test of the command line.
- **Cause.** Only those escapes were refused that the canonical spelling lacks, and that spelling escapes spaces, brackets and all but ASCII.
- **Fix.** Commands refuse every escape in a typed prefix, except those of `%`, `#`, `?` and control characters. The canonical spelling stays, since stored jobs hold it and are compared by it.
- **Test.** `TestATypedURLHasOnlyTheEscapesThatItNeeds` in `internal/storage/objstore`.
- **Cost.** Such a URL cannot be pasted from the output of an earlier release; [this one shows it as it is typed](printed-url-is-refused.md). The refusal says how to write it.
