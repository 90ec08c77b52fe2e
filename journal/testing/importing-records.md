# Importing CSV, TSV and JSON records

**Problem.** In a trial of the product from an operator's side, `import` refused CSV and ordinary JSON, so the data needed a converter first.

## Choices

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| The CSV reader | Our own, checked against what `encoding/csv` writes | `encoding/csv`'s reader turns CRLF inside a cell into LF, does not end lines at CR, and has no limit on a row. It takes `5" nail` only with `LazyQuotes`, which also takes an unclosed quote and the rest of the file as one cell |
| The separator | The one that gives the header its key column | Counting separators, which commas in names and decimal commas mislead |
| Types | Every cell is a string | Guessing numbers, which gives one column of postal codes two types |
| Short rows | Refused | Padding, which hides a cut file or an unquoted line break |
| Text that is not UTF-8 | Refused, with the command that converts it | Guessing a code page, which can store wrong letters unnoticed |
| Parsing | In one goroutine, with parallel sorts | Cutting at line ends, which may be inside a record |
| `--on-duplicate last` | Sorting a key's records backwards, so that the merge always keeps the first | Holding each value back until the next key |

**What failed.** Duplicates were first ordered by line, as pairs are. A JSON array on one line then kept an arbitrary one. A comparison with a map
showed it, and records are now ordered by their count.

## Cost

One run each, into a folder, with `GOMAXPROCS=2` on an overloaded 32-core machine, so the times are rough. The four inputs of two million
records hold the same unsorted pairs, and gave the same checksum.

| Input | Size | Wall, s | CPU, s | Peak memory, MiB |
|---|---|---|---|---|
| CSV, 99 rows | 11 kB | 0.04 | 0.04 | 55 |
| CSV, 2 million rows | 229 MB | 3.8 | 8.3 | 289 |
| The same in UTF-16 | 457 MB | 5.1 | 9.8 | 285 |
| The same as a JSON array on one line | 297 MB | 4.9 | 9.3 | 297 |
| The same as pairs | 413 MB | 5.1 | 9.7 | 290 |
| The CSV five times, keeping the last | 1,143 MB | 17.1 | 30.2 | 223 |
| 10 million rows of one number | 79 MB | 5.1 | 8.2 | 226 |
| An unclosed quote, refused | 889 MB | 2.0 | 2.9 | 401 |

With many cores the single parser should become the limit. That was not measured.
