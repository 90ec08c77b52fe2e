# Confirming rot ignored the rate limit, and gave up on slow files

- **Found by** two independent tests.
- **How it showed.** After a rollback with `--mirror`, the nodes read the damaged file at nine times `--rate-limit`. If the file took 10 s to download, the job stood for two minutes and reported nothing.
- **Cause.** Each node downloaded the extent 17 times with no limit, within a fixed two minutes, and a timeout counted as no damage.
- **Fix.** A node stops at three identical wrong answers in a row, since noise on the way differs each time. The nodes share the job's present limit. The time that they get grows with the extents' sizes and with a low limit, and a timeout is logged.
- **Rejected.** Ending every reader's attempts so early would let one node's bad path fail a restore sooner. A judge needs a second witness.
- **Cost.** A new field in a request to nodes. Those of the sixth release ignore it. Under a low limit, the job ends later.
- **Limits.** Over a link of under about 128 KiB/s, a large file can still time out. The limit is shared among the judges, not with any load of the same job that runs meanwhile.
- **Tests.** `TestRotInACopyThatIsSlowToReadIsReported`, `TestConfirmingRotKeepsToTheRateLimit`.
