# A replaced cluster owned a copy that lagged

**Found by** an independent test of the first version of [histories](../restore/one-history.md).

**How it showed.** The repository was lost, and refilled from a copy from before the replacement. The old cluster's paused job went on with stale points.

**Cause.** Only the store knew of the replacement.

**Fix.** A cluster that is refused as a former owner records that in its catalog. One that has never seen the later history still cannot know.

**Test.** `TestAReplacedClusterDoesNotOwnACopyThatLags`.
