# A merge that was slow to settle was reported as an outage

- **Found by** an independent check of recorded histories, five times on a busy machine. Its script showed it in only 1 run of 6.
- **How it showed.** For 5 to 30 s `status`, `shards` and `tables` called a shard unavailable and advised `recover --gone`, while every process was up and clients used its keys. One drop was refused.
- **Cause.** The right shard's replicas stop once they have been absorbed, but its record stays until the left one has been measured. That reading yields to clients. A record with no leader counted as unavailable.
- **Fix.** Such a shard counts as served once the left one serves and its leader reports the new end.
- **Rejected.** Counting it as serving for every purpose: a backup's cut and the balancer need its own leader. Measuring at once would shorten the wait but not end it, at the clients' cost.
- **Cost.** None.
- **Test.** `TestAShardIsAvailableWhileTheOneThatAbsorbedItServes`.
