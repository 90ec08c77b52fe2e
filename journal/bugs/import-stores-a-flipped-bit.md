# `import` stored a bit that was flipped on its way

- **Found by** an independent test.
- **How it showed.** A gateway changed `100` into `900`. `import` succeeded, and the backup's checksums covered the wrong value.
- **Cause.** A download was checked only by its size and version.
- **Fix.** Each object or range is downloaded twice, and its bytes are used only once both agree. A difference fails the import, with the file's name.
- **Rejected.** The store's own checksum is cheaper, but covers no range, which is how Parquet is read. Many objects have none that can be checked, such as those that S3 took in parts.
- **Cost.** An import from a bucket downloads twice the bytes, with twice the requests. Its time doubles where the link is the limit, and [was measured](import-deadlocks-behind-a-queue.md) where it is not. Local files are read as before.
- **What it cannot see.** A cache that keeps the altered bytes gives them both times, and so counts as the store.
- **Tests.** `TestADownloadWithAFlippedBitIsRefused`, `TestOnlyBytesOnWhichTwoDownloadsAgreeAreRead`.
