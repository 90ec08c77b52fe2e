# Requests took more memory than was counted for them

- **Found by** an independent test of access and limits.
- **How it showed.** 60 look-ups with keys of 19 MB took a node to 3 GiB, and revoked credentials did much the same to a coordinator. A node kept missing table names of any length. One glob of 2 MB took 1 GiB.
  600 multi-gets of 30 kB took 700 MiB, and 60,000 open waits 1.3 GiB.
- **Cause.** Only KV's calls had a budget, which counted their encoded bytes. gRPC decoded all others before the caller was checked. Each handler limited its own fields, or did not.
- **Fix.** Every public call passes the steps in `rpc/admit.go`. Package `bounds` limits each field in its encoded form, with a default for fields that nobody lists, and weighs the request by its elements and wildcards.
  A connection may open only as many calls as are left for all, so no number of stuck ones shuts out the next. Globs compile only from their first wildcard on, and equal ends once.
- **Rejected.** A low limit on a connection's streams: gRPC then blocks the caller's probes too, and the node seems silent. One pool of calls for waits and reads: waits last for hours.
- **Cost.** New limits on patterns, and on metadata. With the least budget, about 16 multi-gets of 5,000 keys are served at once.
- **Tests.** `TestExtremeRequestsStayWithinASmallServersMemory` and `TestSmallCostlyRequestsStayWithinASmallNodesMemory` in `test/e2e`; `TestACallerIsCheckedBeforeItsRequestIsRead` and `TestStuckConnectionsAlwaysLeaveCallsForAnother` in `rpc`; those of `bounds`.
