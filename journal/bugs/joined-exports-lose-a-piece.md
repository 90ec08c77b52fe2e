# Two joined exports passed without the piece between them

- **Found by** an independent test.
- **How it showed.** `load` and `import` took 4,001 of 5,000 pairs, with exit status 0.
- **Cause.** One export's opening mark paired with the other's closing mark, and lines beyond the count passed as someone else's.
- **Fix.** An export has exactly its count between its marks, unless the whole input has just what its exports count, as after `sort`. Both marks carry an id, 16 bits of the first line's checksum, and the ids must pair too. It is not checked against that line, so values may still be corrected.
- **Cost.** Lines added inside an export need `jq -c`. Two exports with the same first line have one id, since an export of the same data should have the same bytes. Only the count guards those.
- **Tests.** `TestJoinedExportsWithoutTheirBoundaryAreRefused`, `TestOneExportsStartAndAnothersEndAreNoExport`.
