# One leader's broken path to the store stopped rollbacks, standbys and `diff`

**Found by** an independent test.

**How it showed.** One node that led a shard could not reach the store. A plain restore succeeded at once. A rollback of a range of keys
never ended, `diff` failed, and a standby applied no point that had to be compared. A failback could not check its writes.

**Cause.** A comparison needs a confirmed read, so it goes to the shard's leader, which downloads the point's files itself. Nothing moved
the lead. Three more gaps hid the path: comparisons reported no suspects, standbys' stores were never tried, and the timed test
looked for a root at the top of a repository, where there is none. Every node failed that test, so the store counted as down.

**Fix.** `parts.Run` has a node's path tested after 3 s without a reply. While anything compares, and for a minute afterwards, a node
with a broken path is `NodeCutFromStore`, which `ToLead` rules out. Its call ends once another node leads. The test now names the point.
The stager and a failback's check use the same record, so the runner's own list of shunned nodes is gone. That check also
needs two nodes to call a backup damaged, since one node's mount may be at fault.

Asking a follower instead would need a new protocol, and so would not help beside nodes of the sixth release.

**Cost.** Leads move away and back. A slow comparison costs two reads of a root every 3 s, and a standby one for each node every minute.

**Tests.** `test/whole/leaders_paths_test.go`.
