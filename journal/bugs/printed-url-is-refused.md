# A URL that one command printed was refused by another

- **Found by** an independent test of the commands.
- **How it showed.** `import --to s3://b/münchen --json` printed `s3://b/m%C3%BCnchen`, which `inspect` and `restore` refused.
- **Cause.** Commands printed the canonical spelling, and an earlier fix refuses its escapes in a typed prefix, since the AWS tools read them letter for letter.
- **Fix.** Commands and jobs show the spelling that is typed. The catalog keeps the canonical one.
- **Test.** `TestAShownURLCanBeTypedAgain` in `internal/storage/objstore`.
- **Cost.** For a prefix with spaces or other than ASCII, `url` in JSON is spelled differently than in earlier releases.
