# `import` called sound Parquet files damaged

- **Found by** an independent test.
- **How it showed.** Files that Arrow reads were refused: early Arrow's LZ4 without Hadoop's frames, an entry of metadata without a value, and a footer that counts 0 rows beside a row group of 6.
- **Cause.** The reader knew one of the two forms that are called LZ4. The library's footer demands a value that the format makes optional. The footer's count had to equal the row groups'.
- **Fix.** A page whose frames do not fit is read as one block. The footer is decoded into a type with only the fields that are used. A count of 0 means none.
- **Cost.** None.
- **Tests.** `TestParquetThatOtherProgramsWrote`.

The same test reported other counts of rows than Arrow's for two public files with empty pages. That did not repeat. Files with empty row groups and with pages of nothing but nulls, in three codecs, give Arrow's rows, and are now in the test.
So do the 47 sample files that come with parquet-go. The two files themselves were not at hand. If their only column is null, every row has a null key, and is refused or set aside.
