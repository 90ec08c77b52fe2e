# A mistyped URL was taken for a folder, or for another prefix

- **Found by** an independent reading of other systems' bug reports.
- **How it showed.** `import --to s3:/bucket/x` succeeded into a local folder named `s3:`. A prefix with `%3A` in it was sought under a name with `:`, and one with `#` was refused without a reason.
- **Cause.** Anything without `://` counted as a path, and every escape was decoded, whereas the AWS CLI takes a prefix letter for letter.
- **Fix.** A path that begins with `s3:` or `file:` is refused. So is an escape of a character that needs none, with both spellings in the message, and a doubled slash at either end of a prefix.
  Taking prefixes letter for letter was rejected, since URLs that we have printed and that jobs have stored have `%20` for a space. A prefix that really contains `%20` must be written `%2520`.
- **Tests.** `TestAnAmbiguousURLIsRefusedWithTheWayToWriteIt` in `internal/storage/objstore`. `TestEveryCanonicalPrefixIsReadBack` guards stored URLs.
- **Cost.** A few spellings that worked are refused; the message gives the one to use.
