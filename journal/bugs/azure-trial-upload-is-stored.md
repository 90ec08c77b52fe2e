# Every trial upload to Azure was stored

**Found by** an independent test of object stores.

**How it showed.** Each node followed its refused trial with a sound upload and a deletion.

**Cause.** Codes with digits were dropped as possible secrets, and Azure's is `Md5Mismatch`.

**Fix.** Codes may contain the names of checksums.

**Cost.** None.

**Tests.** `TestEveryCodeForAWrongChecksumIsRecognised`.
