# While some shards were down, a Go client stopped reading healthy tables

**Found by** an independent test of [the bound on first tries](first-tries-starve-a-client.md), which caused it.

**How it showed.** With two of six nodes dead, a client with 4,000 workers failed every read of 6 or 7 of about 140 healthy tables.

**Cause.** A shard that had only held an election was marked as down until a call was answered. Its calls queued behind those of shards that really were down, and expired unsent.

**Fix.** The mark lasts for a second after the last failed try. Nodes forward through the same code.

**Cost.** New calls to a shard that is still down may be sent at once again, within the bound of 1,024. The starved client's recovery was not measured again.

**Tests.** `TestAShardThatWasDownIsTriedAgainThoughItsLaneStaysFull`.
