# Repeating a restore with another copy did not take on its revocations

**Found by** an independent test of credentials.

**How it showed.** A client that only the second copy listed as revoked could read the restored tables.

**Cause.** Only `job resume --from` read the list at a further URL.

**Fix.** A repeated command does too.

**Test.** `TestAFurtherCopyOfARestoresBackupBringsItsRevocations`.
