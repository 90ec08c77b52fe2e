# Callers with short deadlines kept a dead connection for 20 s

- **Found by** an independent history check, and by seed 350060 of the trial `forgotten connections`.
- **How it showed.** After a firewall forgot its connections, or a path broke silently, a Go client with deadlines of 1 s failed every request for 20 s. In the fault test no write was acknowledged in a calm of
  over 5 s: a coordinator's disk had been emptied, the other two needed their witnesses, and the catalog had no leader until gRPC's keepalive closed the connections to those.
- **Cause.** Only a call under `Watch` tested its connection, and the test ended with the call. Calls to witnesses and the router's health checks were not watched at all.
- **Fix.** Any call that is unanswered after half a second starts a test, which outlives it.

  | Rejected | Why |
  |---|---|
  | Add `Watch` where it is missing | Leaves short deadlines, and the next call that is written without it |
  | Test whenever bytes were sent and none came back | Raft links send one way, so every idle link would be tested every few seconds |

- **A fix that failed.** In the first version a test's own calls started tests, so a closed pool doubled its goroutines every second. `TestAnUnansweredCheckStartsNoFurtherChecks` guards that.
- **Tests.** `TestOneUnansweredCallGetsAForgottenConnectionReplaced` and `TestCallsWithShortDeadlinesGetAForgottenConnectionReplaced` in `internal/transport/rpc`.
- **Cost.** A timer for each call, and one echo for a call that takes over half a second.
