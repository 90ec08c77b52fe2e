# `import` took a cut copy for a finished job

- **Found by** an independent test.
- **How it showed.** `rclone copy` of a Spark folder was stopped part-way. `import` succeeded with a quarter of the rows.
- **Cause.** A copy in order of name brings `_SUCCESS` first, and nothing read the signs that it left.
- **Fix.** A `.crc` file whose data file is missing now needs `--assume-finished`. The temporary files of `rclone` and `gsutil` count as unfinished work.
- **What no fix removes.** Without checksums or a list, a copy that stopped after two of eight parts has the names, bytes and times of a whole copy of a job with two parts. To refuse it is to refuse every copy that brings the marker first, as `aws s3 sync` and `rclone` do.
- **Cost.** A folder whose parts were renamed or compressed by hand, with their checksums left behind, needs the flag.
- **Tests.** `TestACopyThatShowsThatItWasCutShortIsRefused`, and the marked `TestACutCopyWithoutChecksumsIsRefused`.
