# A `recover --catalog` that was cut short made nodes delete tables

- **Found by** an independent test of the operator's tools.
- **How it showed.** The command was killed between two of its writes, and the coordinator was then started, as at a boot. Nodes followed it, and deleted every shard that it had missed. Repeating the command did not bring those tables back.
- **Cause.** The log was made the group's only member first, and the rebuilt roster was stored after it. In between, the coordinator could lead alone without knowing of a rebuild, so it did not ask the shards what it had missed.
  A third write came before both, so a refused command had also changed the disk.
- **Fix** (`internal/coordinator/raftgroup/rebuild.go`). All three are one batch.
- **The same mistake elsewhere.** `recover --shard` is one command of the catalog, and one write on the survivor.
- **Cost.** None.
- **Test.** `TestARebuildThatIsCutShortHasHappenedWhollyOrNotAtAll`.
