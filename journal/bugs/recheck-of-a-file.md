# A peer's second reading ignored a file's size, and was not waited for

**Found by** an independent test of backups and stores.

**How it showed.** A manifest with the right SHA-256 and a wrong size paused a restore for good, with every node blaming its own mount; no release has that.
And when one node's view lacked an 8 MB file while the store gave its peers 400 kB/s, that node's word alone failed the table.

**Cause.** A node asked its peers only about the hash, so each said "intact" and then failed its own download on the size. It gave them 5 s and a second
for each MiB, and took a timeout for agreement.

**Fix.** The question includes the size. A peer sends a space twice a second while it reads, and is given up only after 5 s of silence.
That alone made the slow restore hang: each piece and retry asked again. Now a file's pieces share one question, whose answer stands for ten times as long as it took.

**Tests.** `TestAWrongSizeWithTheRightHashIsDamage` and `TestAPeerThatReadsSlowlyIsWaitedFor` in `internal/node/load`.

**Cost.** Real damage is reported only once a peer has read the file, however slow the store is. Sound restores send nothing more.
