# `import` took a file that was cut at an escaped line break

- **Found by** an independent test.
- **How it showed.** MySQL's TSV, cut by `head` inside a cell, gave a short value.
- **Cause.** The escaped line break counted as the row's end too.
- **Fix.** The end of the file after one is an error.
- **Cost.** None.
- **Tests.** `TestAFileThatEndsWithAnEscapedLineBreakIsCutShort`.
