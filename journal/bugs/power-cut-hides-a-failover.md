# After a power cut, `status` hid the failover

- **Found by** an independent test.
- **How it showed.** The old cluster came back after its standby had been promoted. `status` gave the words of an ordinary power cut, and advised `--take-over`, which buried the serving cluster's data.
- **Cause.** Between points, a standing backup reported its own doubt without reading the history.
- **Fix.** It reads the history, and the refusal warns against a take-over if another cluster has taken this one's place, even through a copy.
- **Cost.** A paused standing backup reads the history at each retry.
- **Test.** `TestAfterAPowerCutStatusNamesTheClusterThatHasTakenOver`.
