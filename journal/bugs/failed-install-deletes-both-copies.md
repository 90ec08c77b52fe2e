# A failed install deleted the old copy and the new one

- **Found by** an independent test, from a lead.
- **How it showed.** A node with a whole, slightly old copy caught up by a snapshot. Its disk refused to open the files for 5 s, or it crashed and one block was bad. It ended with no copy, so after two lost disks `recover --shard` found none.
- **Cause.** Any error gave the install up: the receipt was forgotten, the files were released, and the replica started over by erasing its pairs. At a start, the sweep had already erased them, since no record owned them.
- **Fix.** [The old pairs become a remnant, and the files stay](../cluster/installs.md). The node tries again each second.
- **Found on the way.** A replica whose install had been cut short could not be revived from a remnant, so its recovery never ended. A failed `stat` of one staged file deleted the others. A replica that held only the log lost its old copy and the snapshot in a crash while it was filled.
- **Tests.** Those of `node/install_test.go`. Replication's simulation now also demands the copy after a failed install.
