# A promotion's guards lapsed after 1,000 jobs

- **Found by** reading, and shown with whole clusters that ran 1,001 checks after a promotion with `--now`.
- **How it showed.** The promoted cluster no longer refused a time of the cluster that it had replaced as being from the wrong cluster.
- **Cause.** The guards look for the standby's job, which left the list like any other.
- **Fix.** From cluster version 7, that job stays until a later standby has taken the place of its tables. The guards use the same test. A job that has found rot stays likewise, while that counts against the last backup.
- **Rejected.** Keeping its right to take the repository over without a flag. That rests on the later restores, which are forgotten, so it lapses as before.
- **Cost.** One record for each source that the cluster has replaced, whose id stays taken.
- **Tests.** `TestAPromotionIsRememberedUntilAStandbyTakesItsPlace`, `TestRotIsRememberedWhileItCountsAgainstTheLastBackup`. The run with whole clusters takes a minute, and was not kept.
