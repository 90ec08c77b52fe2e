# Credentials were not renewed after the clock had jumped past their expiry

**Found by** an independent test of stores, by reading.

**How it showed.** Requests failed with an error that had no cause, and printing it would have dereferenced nil. That lasted for up to half the credentials' life.

**Cause.** The expiry is a wall-clock time, and the renewal was due by the monotonic clock, which stands still in a suspended machine.

**Fix.** Expired credentials start a fetch, unless the last one failed.

**Test.** `TestCredentialsThatExpireEarlyAreRenewed`.
