# `import` does not guess how cells are quoted

## The problem

Between tabs, the reader tried each row in three forms, and a row that fitted only one settled the file's. Six independent tests found a way to mislead it, each after a fix for the last:
[stray quotes](../bugs/database-tsv-loses-rows.md), [escaped separators](../bugs/import-still-misreads-databases.md), [a CR](../bugs/import-drops-a-carriage-return.md), [a leading CR](../bugs/import-drops-a-leading-cr.md),
[Spark](../bugs/import-misreads-spark.md) and [ClickHouse](../bugs/import-misreads-clickhouse.md). Ruling forms out proves the last one only if the list is complete, and it never was.

## The rule

Without `--quoting`, the first row that two forms read differently is refused, and the error says which flag suits which program.

| Between | Refused |
|---|---|
| Tabs or bars | A cell that begins with a quote, any backslash, and a CR that is not the header's line end |
| Commas or semicolons | `\\` or `\"` inside quotes, `\0` or a backslash before a line break there, a bare `\N`, a cell outside quotes whose backslashes could all be MySQL's, and a lone CR there |
| Any, under a header such as `id, name` | A space after a separator |

A file of one column shows no separator, so it counts as tabs unless it is named `.csv`.

## Options

| Option | Why not |
|---|---|
| Add Spark's form to the guess | It is the fifth repair of the same 140 lines, and the next program's form would be misread again |
| Always demand the flag | It breaks every import of a standard CSV |
| Refuse every `\"` between commas | JSON in a standard CSV often has one. A doubled quote earlier in the cell shows that it has no escapes, since a writer that escapes never doubles. That is the one inference that stays |
| Allow a backslash that begins no known escape | That is how one `\'` spoiled a file |
| Keep dropping spaces under a spaced header | The manual said so, but a writer can name a column ` name`, and its cells then lost a byte in silence |
| `--quoting clickhouse` | Its CSV and TSV have different forms, and one name for both would misread one |

## Evidence

The real programs wrote 3,000 rows of random quotes, backslashes, separators, line ends, NULs and nulls: Spark 4 with commas and tabs, DuckDB with both, PostgreSQL 15 as text and CSV (2,636 rows, without the NULs),
MySQL's `INTO OUTFILE`, and ClickHouse 18's CSV and TSV. With its flag, each of the nine files gave every cell, less the white space that Spark trims as it writes.
CSV and Spark's form write a null as an empty cell, which stays empty text. `TestEveryDialectIsReadExactlyOrRefused` does the same with models of those writers.
