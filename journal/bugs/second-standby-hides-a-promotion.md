# A second standby hid a promotion

- **Found by** an independent test.
- **How it showed.** One cluster followed two others, and was promoted with `--now` in place of the first. `--as-of` and `--discard-writes` then overwrote its writes with the replaced cluster's. If the second standby began after the promotion, the next backup also lost its right to take over.
- **Cause.** The cluster kept one promotion in mind, and any later standby with no prefix ended it.
- **Fix.** Each promotion counts by itself. Its guard ends only on proof: the history has a term of this cluster since the promotion's point, or a standby of all tables has followed the same URL, or has replaced tables from the same source. From cluster version 7, a standby of another source and URL that replaces nothing leaves the right to take over.
- **Cost.** The guard now outlasts a `--take-over` by the replaced cluster after a failback too, as it did after a first failover.
- **Test.** `TestAStandbyOfAnotherRepositoryLeavesAPromotionAsItIs`.
