# `import` stored Spark's quotes and escapes as text

- **Found by** an independent test.
- **How it showed.** `say "hi"` from Spark's TSV became `"say \"hi\""`, and its CSV doubled backslashes, with exit status 0. No `--quoting` read either.
- **Cause.** The reader chose among three forms by ruling the others out, and Spark's was a fourth.
- **Fix.** [It no longer chooses](../testing/import-without-guessing.md), and `--quoting spark` reads the form.
- **Cost.** Some files that were guessed rightly need the flag.
- **Tests.** `TestEveryDialectIsReadExactlyOrRefused`, `TestARowThatReadsInTwoWaysNeedsItsForm`.
