# A mirror of another repository was restored

**Found by** an independent test of recovery points.

**How it showed.** `restore A --mirror B --replace` replaced a live table with another cluster's, because B had the newer point.

**Cause.** Every URL without the greatest id counted as a copy that lags, and a URL that was slow counted as having no newer point.

**Fix.** Without `--point`, the newest points must be from one cluster, or the URL with the newer must also have the other. A URL that does not answer in time gets the restore refused.

**Cost.** A restore beside a silent URL needs `--point`, which the refusal gives.

**Not fixed.** Two repositories of one cluster still pass for copies, since a repository has no identity of its own.

**Test.** `TestAMirrorOfAnotherRepositoryIsRefused`. The silent URL has no test yet.
