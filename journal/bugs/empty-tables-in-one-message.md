# A shard's empty tables were listed in one message

- **Found by** reading the code.
- **How it showed.** 100,000 empty tables made a message of 800 kB, where parts are to have 8 kB. Every node lists several shards at once.
- **Cause.** Only files and slices counted towards the size of a part.
- **Fix.** Each table counts too.
- **Cost.** None.
- **Tests.** `TestAShardOfEmptyTablesIsListedInSmallParts`.
