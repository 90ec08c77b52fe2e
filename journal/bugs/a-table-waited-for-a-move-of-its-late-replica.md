# A table waited for the move of a replica that it did not need

**Found by** reading, after an independent test in which every shard was sealed at 244 s and the last table opened at 368 s.

**Cause.** A stalled node lost its late replicas even if their table had yet to open. The catalog publishes only settled shards, and a moved replica keeps its shard unsettled until it has loaded. So a table that needed two copies waited for a third.

**Fix.** Such a replica moves once its table is open, unless the other copies share a zone, in which case the table needs it anyway.

Publishing during a change of members was not built. It changes what the catalog accepts, and which replicas must store the publishing. So a table still waits for the repair of a shard that loses a node before the table opens.

**Cost.** A stalled node's late replicas of one huge table stay until the first pass ends. No node would have loaded them much sooner.

**Test.** `TestAStalledNodesLateReplicasMoveOnlyOnceTheirTableIsOpen` in `test/simulation`.
