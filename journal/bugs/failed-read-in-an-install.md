# One failed read while a snapshot was installed broke the replica

- **Found by** an independent test of storage, as a lead that a test then confirmed.
- **How it showed.** A replica that met an I/O error while it installed a snapshot was reported broken, and had to be replaced.
- **Cause.** The replica's log is emptied before its data is replaced, so an error after that halts it.
- **Fix** (`node/snapshot.go`). A failed install changes nothing, so it is repeated for 5 s while the operating system refuses a step. After that the replica alone starts over, as after a crash in an install:
  it is read again from the log database (`Group.Reload`), keeps its id and its vote, and takes another snapshot. The sender is told of the failure, so `status` names a copy that keeps failing.
- **A first fix fell short.** It repeated the install for a minute, and a longer outage still broke the replica, which then counted as a lost disk.
- **Rejected.** Repeating it for ever: the bad sector may be in the snapshot's own file, and the sender waits meanwhile. Restarting the node: a failure that lasts would restart it again and again.
- **Cost.** The replica answers nothing during those tries. After them the snapshot is sent again, for as long as installs fail.
- **Tests.** `TestFailedReadsInAnInstallDoNotBreakTheReplica` and `TestAReplicaOutlastsALongOutageOfReadsInAnInstall`. Replication's simulation fails some installs and reloads the replica.
