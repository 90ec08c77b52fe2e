# `import` turned many rows of a database's TSV into one cell

- **Found by** an independent test of `import`. A file from PostgreSQL or SQLite kept 3 of 1,000 rows, with exit status 0. `"Heroes"` lost its quotes, and a row of quoted spaces was skipped as blank.
- **Cause.** The reader decided cell by cell whether a TSV quotes, and followed an open quote across tabs and lines. Spreadsheets quote; databases do not.
- **Fix.** A file has one form. Between tabs and bars, a row with a quote is read both ways, and a row that fits the header in only one settles the form.
  A file that ends unsettled, with a row whose readings differ, is refused, and `--quoting` names the form. That option also reads backslash escapes.
- **Rejected.** Refusing at the first doubtful row: a spreadsheet's file usually settles itself later, with a cell of two lines. Refusing every `\t` or `\n` as a possible escape: that refuses `C:\temp`, which the manual had promised to keep.
- **What stays a guess.** A doubled quote inside a wholly quoted cell counts as a sign of quoting. A file whose only escapes are `\t` or `\n` keeps them as written. Neither can lose a row.
- **Tests.** `TestARowThatReadsInTwoWaysNeedsItsForm` and `TestAnUnquotedFileIsNeverMisread`.
- **Cost.** A spreadsheet's TSV whose only quoted cells are like `"Doe, J"` now needs `--quoting csv`. Rows with quotes are parsed three times until the form is settled.
