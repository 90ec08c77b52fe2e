# An object inside a broken record became a row

- **Found by** an independent test.
- **How it showed.** With `--bad-rows`, a nested object at the start of a line was imported as a record.
- **Cause.** Reading starts again at the next line that begins with a brace.
- **Fix.** After a broken record, a comma or closing bracket where a record should begin shows that it started again too early, and stops the import.
- **Cost.** A stray line that begins so stops it too, if another record was broken before.
- **Tests.** `TestAnObjectInsideABrokenRecordIsNoRow`.
