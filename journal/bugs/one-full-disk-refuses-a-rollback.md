# One full disk anywhere refused a rollback

- **Found by** an independent test.
- **How it showed.** With one of six disks full, and no replica on it, the rollback of one key was refused for 126 bytes. The refusal named no node.
- **Cause.** Every group was compared with the least room of all nodes. Full nodes were also chosen to keep files, and the sound sender was blamed.
- **Fix.** Writes count on their shards' own nodes, of which a majority must have room. Files go only to nodes with room. A disk that is full for under 15 s only delays the job.
- **Cost.** The member without room may fall behind, and the job then succeeds only once it has been refilled.
- **Tests.** `TestARollbackGoesOnBesideOneFullDisk`, `TestARollbackOutlastsDisksThatAreBrieflyFull`.
