# `--bad-rows` set 49,998 rows aside as one

- **Found by** an independent test.
- **How it showed.** A quote that was never closed met an inch mark near the end of a CSV. The import kept 2 rows, reported 1 bad one, and exited with 0.
- **Cause.** A bad row was set aside however many lines it took. So was a bad line of several JSON objects.
- **Fix.** A bad row that spans lines stops the import. So does bad JSON in which an object begins after another has ended.
- **Cost.** A row that rightly spans lines, and is bad for another reason, such as an empty key, stops the import too. It has the same bytes as the work of a stray quote.
- **Tests.** `TestWhatShowsAWholeInputToBeWrongIsNotSetAside`.
