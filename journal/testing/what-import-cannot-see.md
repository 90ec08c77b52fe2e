# What `import` can and cannot tell about a partial input

A review listed ways in which `import` succeeds with rows missing or altered. Each is now refused, or cannot be told from a whole input.

## Now refused

| Input | The sign | Test |
|---|---|---|
| A file that is cut short, beside Redshift's manifest | Its `content_length`, which was ignored | `TestAFolderMustHaveTheFilesThatItsManifestLists` |
| Text that is cut within a row, as `spark`, `backslash` or `csv-null` | Those programs end every row | `TestAProgramsFileThatEndsWithinALineIsCutShort` |
| [A download that is cut](../bugs/import-takes-a-short-download.md) | The listed size | `TestADownloadThatEndsEarlyIsRefused` |
| [An export that lacks lines](../bugs/export-without-its-middle.md) | Its count | `TestAnExportWithoutSomeOfItsMiddleIsRefused` |
| A failed append under an earlier job's `_SUCCESS` | One of Spark's jobs has only files as old as the marker, and another has a later one | `TestAnEarlierJobsMarkerDoesNotVouchForALaterJob` |
| A partition of a table whose log may not be listed | The log's usual objects, read by name. On a disk, the log's folder itself | `TestATablesLogIsFoundWithoutTheRightToListIt` |
| [A damaged Parquet schema](../bugs/parquet-exhausts-memory.md) | Each chunk repeats its column's name, type and depth | `TestParquetThatOtherProgramsWrote` |

Refusing every file that is later than `_SUCCESS` would be simpler. But `aws s3 sync` and the like copy in order of name, which writes the marker first, so it would refuse most copies of a sound folder.
A job that leaves the marker alone, as Spark's dynamic overwrite of partitions does, now needs `--assume-finished`.

## Cannot be detected

In each case the bad input has the same bytes, names and answers as a sound one. A program that sees only those must refuse both or neither.

- **CSV or JSON Lines that were cut before the import.** Cut at a line's end, a file is exactly what its writer makes of the first rows. Cut within the last cell of a CSV, it is what a spreadsheet that ends no last row makes of a shorter cell.
- **Parquet without page checksums.** A changed bit in a plain value, between its page's least and greatest, gives exactly the file that the writer makes of the changed table. No footer has a checksum, so a lost annotation gives the file of a column without one.
- **A partition whose table's log may be neither listed nor read.** A store gives the same denial whether a log is there or not, and the data files are plain Parquet. Refusing on a denial would refuse everyone whose rights end at their own prefix.
  An Iceberg table that a catalog keeps has no object with a known name, so there a denied listing is enough.
- **A failed job that overwrote every file under an old `_SUCCESS`.** Its times are those of a copy that wrote the marker first.
- **A failed append, in a copy that did not keep times.** It has the files of two jobs and a marker, as a finished append of fewer rows has.
