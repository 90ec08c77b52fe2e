# `import` cut a cell at a CR between commas

- **Found by** an independent test.
- **How it showed.** Python's writer can leave a CR unquoted. One cell became two keys, or with `--bad-rows` was stored cut short.
- **Cause.** Only files with tabs or bars were checked for a stray CR.
- **Fix.** Without `--quoting`, a lone CR outside quotes is refused, unless the header ends in one.
- **Cost.** A CR just before a row's LF still counts as its line end, since files with both line ends are common.
- **Tests.** `TestALoneCROutsideQuotesIsRefusedBetweenCommas`.
