# `load` and `import` took an export without its middle

- **Found by** an independent test.
- **How it showed.** An export was split in three, and the second piece lost. Both commands exited with 0 after 1,999 of 3,000 pairs.
- **Cause.** The marks on the first and last lines held no count.
- **Fix.** The last line carries the count, as more white space before the old mark, so earlier releases read new exports and the reverse. An export's lines must lie between its marks, unless the input has exactly as many as its exports count, as after `sort`.
- **Cost.** Lines that are removed on purpose need `jq -c`, wherever they were. A count cannot see a lost line whose place another has taken. [A checksum now does](export-with-other-lines.md).
- **Tests.** `TestAnExportWithoutSomeOfItsMiddleIsRefused`, `TestExportsWithAndWithoutACountMayBeJoined`.
