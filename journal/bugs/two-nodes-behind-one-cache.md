# `restore --verify-only` failed a sound table for two nodes behind a bad cache

**Found by** an independent test of file checks.

**How it showed.** In a simulation of three nodes of which two misread, sound tables failed that a restore would have loaded from the third.

**Cause.** Two findings counted as proof, where a restore asks all three replicas.

**Fix.** The shard takes three turns, on different nodes where they can read the store. A damaged shard is so read three times. Three nodes behind one cache still fail it, as they would a restore: a cluster sees the store only through its nodes. Likewise, a check with `--mirror` says whether a restore with those URLs would succeed.

**Test.** `TestVerifyingBelievesNoTwoNodesBehindOneCache`.
