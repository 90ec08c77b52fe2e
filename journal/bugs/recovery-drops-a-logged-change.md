# A forced recovery dropped a change that a coordinator's sound disk had

- **Found by** an independent test of the catalog.
- **How it showed.** A coordinator crashed just after a change, and was the only one left. The recovered catalog lacked the change.
- **Cause.** Without a leader, a restarted coordinator does not apply the end of its log. It saved only what it had applied, and then destroyed the log.
- **Fix.** It saves the whole log. That is safe because the keepers choose each record before the coordinators get it.
- **Cost.** None.
- **Test.** `TestARestartedSurvivorPreservesItsWholeLog`.
