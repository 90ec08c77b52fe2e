# One apostrophe made all of ClickHouse's escapes text

- **Found by** an independent test.
- **How it showed.** A TSV with `\'` kept every escape and `\N` as written, with exit status 0, and `--quoting backslash` refused it.
- **Cause.** An unknown escape was taken as proof that backslashes are text.
- **Fix.** Between tabs, [any backslash needs the flag](../testing/import-without-guessing.md), and `\'` and `\"` are escapes. ClickHouse's CSV had its `\N` stored as text too: that is refused, and `--quoting csv-null` reads it.
- **Cost.** A TSV with `C:\dos` needs `--quoting none`.
- **Tests.** `TestEveryDialectIsReadExactlyOrRefused`, `TestARowThatReadsInTwoWaysNeedsItsForm`.
