# A timeout at the store counted as a refusal

**Found by** an independent test of the fifth release.

**How it showed.** Azure answered a prune's deletion with 500 `OperationTimedOut`. The prune repeated it and released its hold, a copy brought the point back, and the first request then removed one of its files. Both commands had exited with 0.

**Cause.** Every answer that asks for fewer requests was taken for proof that the request had no effect, a gateway's bare 503 included.

**Fix.** Only a status below 500, `SlowDown` and `ServerBusy` are such proof.

**Tests.** `TestOnlyADefiniteRefusalShowsThatARequestHadNoEffect`.
