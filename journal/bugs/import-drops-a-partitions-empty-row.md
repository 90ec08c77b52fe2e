# `import` dropped an empty row whose folder gave its key

- **Found by** an independent test.
- **How it showed.** DuckDB wrote a row of nulls as `,` in `id=hk/`, and it was skipped in silence.
- **Cause.** A row was judged empty before it had its partitions.
- **Fix.** If any column of the key is a partition, a row that has all its cells counts.
- **Cost.** In such a file of one column, an empty line was a row, so [the rule was narrowed](import-makes-a-row-of-a-blank-line.md).
- **Tests.** `TestAnEmptyRowIsKeptIfItsFolderGivesItAKey`.
