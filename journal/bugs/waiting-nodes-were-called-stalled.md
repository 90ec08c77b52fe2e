# Sound nodes were named as making no progress

**Found by** an independent test: a restore on 150 one-core machines named up to 28 sound nodes at a time, and moved 156 sealed replicas off them.

**Cause.** Only downloaded bytes and finished replicas were progress. A snapshot counted at its end, a read-back not at all, and a node whose senders were busy was blamed for the wait.
In the second pass the opposite held: the deadline is half the time since the last seal, so a node that really stopped after an hour was named half an hour later.

**Fix.** A late replica reports a snapshot's bytes as they arrive, and a node counts the key ranges that it reads back (`JobReport.parts_read_back`). Time counts against a node only while it has work that it could do by itself.
A job that waits for snapshots names their senders. It names the receiver if that has had nothing for 20 s from several senders that serve nobody else. Naming waits 20 s at most, unless the node is finishing a replica; moving keeps the growing deadline.

An earlier try had the node report its peers as its limit. That also hid nodes that were stuck, and left the snapshot's bytes uncounted.

**Cost.** Five reports a second for each snapshot under way. An older node reports neither count; its waits are still recognized.

**Tests.** `stall_test.go` in `test/simulation`, and `fill_test.go` in `internal/node/load`.
