# The lab read back before a failover had ended

**Found by** the developers, with `lab bench many-shards/1m --scale 0.05`.

**How it showed.** The run was not verified, as one table was listed as unavailable 6 s after a node had been killed.

**Cause.** The lab timed the failover with one read for each shard in which a table begins, and then demanded that every table be listed as ready. This row has more shards than tables, and a listing also lags the nodes' elections.

**Fix.** The row times how long it takes until every shard is listed as serving, as `all_serve_seconds`, and fails if one never is. The read-back's demands are unchanged.

**Cost.** None.

**Tests.** The row itself.
