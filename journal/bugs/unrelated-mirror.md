# A mirror of another repository was restored

**Found by** an independent test of recovery points.

**How it showed.** `restore A --mirror B --replace` replaced a live table with another cluster's, because B had the newer point.

**Cause.** Every URL without the greatest id counted as a copy that lags, and a URL that was slow counted as having no newer point.

**Fix.** Without `--point`, one URL's [history](../restore/one-history.md) must have grown from all the others'. A URL that may have a newer point, but cannot show it, gets the restore refused. A first fix compared the clusters of the newest points, and so took two repositories of one cluster for copies.

**Cost.** A restore beside a silent URL needs `--point`, which the refusal gives.

**Test.** `TestAMirrorOfAnotherRepositoryIsRefused`, and `choice_test.go` in `internal/plan/manifest`.
