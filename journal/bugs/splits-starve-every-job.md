# Clients that kept shards splitting kept every restore from ending

**Found by** an independent test of 300 restores at once.

**How it showed.** With writes to the opened tables, about 90 jobs at a time were "waiting to hear how shard N stands", and none ended.

**Cause.** No job could end while any shard of the cluster had yet to report. Each split makes such a shard for a moment, and each job that did not end kept its writers going.

**Fix.** A job that has been loaded for 15 s ends beside such shards if the bounds hold whatever they report: if all were small, and any one node led all that it has. Its own shards must still be healthy.

**Cost.** Such a job's summary may count a few shards at their recorded sizes, and without their leaders.

**Tests.** `TestAJobEndsBesideAShardThatIsUnheardOfIfTheBoundsHoldAnyway`.
