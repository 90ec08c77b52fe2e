# A failed or cut export loaded and imported as a success

- **Found by** two independent tests of the data commands. `export | load -` exited with 0 while the source cluster was down, and `import` passed over an empty part beside a whole one.
  It also took an export that lacked its beginning, and with `--table`, one that lacked its end.
- **Cause.** No bytes read as no records. An export wrote its failure line only after other output. Only one of the two readers counted an export's marks, and only in one direction.
- **Fix.** `load` and `import` open their inputs in one place, which refuses any that is empty once decompressed. An export that fails always says so in its output. Both readers demand that the marks pair up.
- **Rejected.** A line of its own for an export of no tables: programs that parse each line would meet a new kind.
- **Left.** The marks hold no count, so an export with lines missing from its middle reads as one that was filtered on purpose.
- **Tests.** `TestImportRefusesAnEmptyPartBesideAWholeOne`, `TestALoadSaysWhatItWrote`, `TestACutExportIsRefusedAsRecordsToo` and `TestAnExportWithoutItsBeginningIsRefused`.
- **Cost.** A script must leave out files that are empty on purpose.
