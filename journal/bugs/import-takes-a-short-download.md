# `import` took a download that a gateway had cut

- **Found by** an independent test.
- **How it showed.** One answer of 200 with no body, or one that had no length and closed half-way, left 1,000 or 1,503 of 2,000 rows, with exit status 0.
- **Cause.** The size in the listing was never compared with the bytes that were read.
- **Fix.** A download that ends at another size fails. A named object whose reads state no size gets one from a listing. The same empty answer also passed for S3's to a write, which had stored nothing. That now needs an ETag or a request id.
- **Cost.** None. If a gateway drops both the length and the range, and listing is denied, nothing gives the size.
- **Tests.** `TestADownloadThatEndsEarlyIsRefused`, `TestAGatewaysEmptyAnswerToAWriteIsPassingTrouble`.

**A regression of that fix,** found by an older reproduction. A backup to a store that answers writes with neither header never ended. Such a write is now read back and compared, which costs only those stores (`TestAWriteWhoseAnswerProvesNothingIsReadBack`).
