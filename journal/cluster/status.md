# One list of problems for `status`, metrics and alerts

An operator had to read `nodes`, `shards` and `jobs` and know what to look for, and the manual's four alert expressions had never
been run. Tried against a stopped cluster, `sum(longshore_coordinator_leading) < 1` gave no result, and so no alert: with every
coordinator down the metric does not exist. Nothing covered unavailable shards or failed jobs.

| Option | Why not, or why |
|---|---|
| `status` combines the three listings on the client | Moves 140,000 shards for each call, and the metrics would need the same rules a second time |
| A metric and an alert for each fact | Each new fact needs three changes, and the rule file that operators have installed goes out of date |
| One pure list of checks on the leader, exported as one metric with a `kind` label | Chosen. A new check shows in `status` and fires the general alert with no change to the rules. Kinds with a count of zero are exported too, so a test can compare them with the manual and the rules |

The shard checks look only at a set of unhealthy shards that the leader keeps as reports arrive, so a scrape of a healthy cluster costs
nothing for each shard.

A table used to show as `ready` unless most of a shard's nodes were known to be away. That missed every other reason for having no leader.
Showing `unavailable` whenever no leader is reported would flicker at each handover and split. So a shard counts as unavailable
after three seconds without one, whatever the cause.

`tables` showed 0 keys for a created table that held data, because its figures are the backup's. True counts would need a read before
every write, or a scan of every shard that is written to. The columns now say whose figures they are, and are empty if there are none.
