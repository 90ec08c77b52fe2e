# `import` failed on objects that Google's store decompresses

- **Found by** an independent test.
- **How it showed.** With `Content-Encoding: gzip`, a `.csv.gz` was called unreadable, Parquet always failed, and a CSV failed after one pause.
- **Cause.** Google decompresses such an object, and ignores ranges, for a reader that does not accept gzip.
- **Fix.** On such an answer the store asks again for the stored bytes, which is what S3 and Azure give. The importer unpacks an object that begins as gzip does. Accepting gzip in every request would let a gateway compress a backup's files.
- **Cost.** Two requests for each read of such an object. Its Parquet is copied to `--temp-dir` first.
- **Tests.** `TestAnObjectWithAContentEncodingIsRead`.
