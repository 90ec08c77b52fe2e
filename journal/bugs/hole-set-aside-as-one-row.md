# `--bad-rows` set a hole aside as one row

- **Found by** an independent test.
- **How it showed.** 1 MiB of a file was zeros. Of 100,000 rows, 69,159 were imported and one was set aside, with exit status 0. If the hole's ends made a row of the right shape, it needed no flag.
- **Cause.** Zeros have no line end, so they were one line.
- **Fix.** CSV with 256 zero bytes together is refused, which is one sector in UTF-16. A bad row with four is never set aside.
- **Cost.** A cell that really has 256 zeros must come in JSON or Parquet. A shorter hole whose ends make a sound row still reads as one.
- **Tests.** `TestZerosInPlaceOfRowsStopTheImport`.
