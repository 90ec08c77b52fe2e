# An unfinished copy gave an old point

**Found by** an independent test of the first version of [histories](../restore/one-history.md).

**How it showed.** After a killed copy, a default restore gave the first of six points, or another cluster's. The restored cluster then became the owner, and a prune deleted the real points.

**Cause.** A newest point without a root was always taken for one that a lost cluster had never finished.

**Fix.** That now needs its backup's hold. Otherwise default restores and claims are refused. So a deleted newest point costs a `--point`.

**Test.** `TestACopyThatDiesAtAnyRequestGivesNoOlderPoint`, `TestALostRootGivesNoOlderPoint`.
