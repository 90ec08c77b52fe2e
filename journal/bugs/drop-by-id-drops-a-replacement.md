# A drop of listed tables deleted one that had been rolled back since

- **Found by** an independent test.
- **How it showed.** `table drop --tables` waited for an answer while a table was replaced in place, and then dropped the replacement. After a swap it spared the new table, but said that it had dropped it.
- **Cause.** A table that is replaced in place keeps its stored id, and the drop took any stored id as current.
- **Fix.** A listed id counts only if it is the one that listings show now. The command lists again afterwards, and fails if one of its names still has a table.
- **Cost.** One more listing for each such command.
- **Test.** `TestADropOfListedTablesSparesOneThatHasBeenReplacedSince`.
