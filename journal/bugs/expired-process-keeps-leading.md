# A process whose certificate had expired went on leading

- **Found by** an independent test of the operator's tools, on real processes.
- **How it showed.** One node missed a renewal. Every table with a shard that it led was unavailable to new clients for good, with two sound replicas running. With the leading coordinator, so was the whole cluster.
- **Cause.** Its open connections lasted, so its peers saw nothing wrong. The expiry was only logged and reported.
- **Fix.** From the expiry on, the process hands over its leaderships as in a clean stop, and takes none back. If every member of a group has expired, nothing moves. It still votes.
- **Test.** `TestANodeWhoseCertificateHasExpiredHandsItsShardsOver`. The coordinator, which uses the same code, was checked only by rerunning the reproduction.
- **Left.** An error may still name a follower's "not the leader" in place of the leader's certificate.
- **Cost.** None before the expiry.
