# A file that only one node lacked failed its table

**Found by** a reading of other systems' bug reports, and shown with a copy of the backup on each node.

**How it showed.** One node's copy lacked a file, as a stale mount or cache would. The table failed as damaged, and no node was named.

**Cause.** One replica's proof of damage was taken for a fact about the backup.

**Fix.** Before its last confirmation, a node has the shard's other replicas read the file from the store. If one finds it intact, the wrong answer becomes ordinary
trouble that names both nodes, and the node copies the file from a peer. If no peer can answer, its own proof stands, or a damaged backup could hold a job up for good.
Waiting for two replicas to report damage would not do: only one reads a shard back, so some damage is never seen twice.

**Tests.** `TestAFileThatOnlyOneNodeSeesWrongIsNoDamage` and `TestAFileThatAPeerMissesTooIsDamage`.

**Cost.** None for a sound backup. A damaged file is read twice more, and its verdict can wait 5 s, and a second for each MiB, for silent peers. Nodes answer one more kind of request.
