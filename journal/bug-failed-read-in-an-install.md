# One failed read while a snapshot was installed broke the replica

- **Found by** an independent test of storage, as a lead that a test then confirmed.
- **How it showed.** A replica that met an I/O error while it installed a snapshot was reported broken, and had to be replaced.
- **Cause.** The replica's log is emptied before its data is replaced, so an error after that halts it.
- **Fix.** A failed install changes nothing, so it is repeated for a minute while the operating system refuses a step (`node/snapshot.go`).
- **Rejected.** Repeating it for ever: the bad sector may be in the snapshot's own file, and the sender waits meanwhile.
- **Cost.** The replica answers nothing during those tries. After a longer outage it is still replaced, or takes a new snapshot if its node is restarted first.
- **Test.** `TestFailedReadsInAnInstallDoNotBreakTheReplica`.
