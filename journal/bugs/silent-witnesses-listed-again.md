# A reboot within 10 s after a zone fell silent stopped shards until the zone returned

- **Found by** an independent test of [the fix for cloned witnesses](cloned-witness.md), which caused it.
- **How it showed.** Six nodes in three zones. One zone's packets were dropped, and 4 to 9 s later a node with no replica rebooted. Gets and puts still failed 40 s later, in 6 runs of 6.
- **Cause.** The silent witnesses' runs were withdrawn, but their calls hang for 10 s, so they still counted as answering. Once a third stopped, too few were ahead of them to make them overdue, and they were listed again.
- **Why the simulation missed it.** Its calls to witnesses gave up after 2 s. Half of them now hang for the real 10 s.
- **Fix.** A run is listed only on an answer from the last 2 s. An overdue run's answer is older than that, so it stays off the list until it answers again. Listing fewer runs never makes a proof easier.
- **Cost.** None.
- **Tests.** `TestSilentWitnessesAreNotListedAgainWhenAThirdStops` and `TestAWitnessIsListedOnlyOnARecentAnswer` in `internal/replication`.
