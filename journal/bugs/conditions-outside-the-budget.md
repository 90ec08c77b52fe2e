# Conditions were tested outside the budget, and under the shard's lock

- **Found by** an independent test of access and limits.
- **How it showed.** 250 conditional puts of 60 bytes, on a key with 16 MiB, took its leader past 2 GiB. One batch with 9,999 conditions on that value's digest stopped the shard's other tables for minutes.
- **Cause.** `commit` fetched values without one of the budget's fetches. It read and hashed the value anew for each condition, and held the replica's read lock throughout, so the next order waited, and everything else behind that.
- **Fix.** Each key is read once, under a fetch, and both the fetch and the lock are given back between keys. The premise never needed the keys to be read at one moment. The Raft round tests one condition for each key, since those of a key have all held for one value.
- **Rejected.** A limit on the bytes that one batch may test: the last release has none, and taking turns makes it needless.
- **Cost.** Conditional writes wait for the 3 to 24 fetches, as reads do.
- **Test.** `TestSmallCostlyRequestsStayWithinASmallNodesMemory` in `test/e2e`.
