# A clean stop cut off a write that arrived late

- **Found by** running the end-to-end tests on four crowded cores. `TestARollingRestartFailsNoRequest` failed.
- **How it showed.** Two puts to a node that had been sent SIGTERM ended with "outcome unknown ... received prior goaway". Neither had taken effect. The manual says that such a restart fails no request.
- **Cause.** The node told its callers to go elsewhere, and closed its connections once no call had run for 100 ms. A caller that took longer to hear, because it was busy or far away, could still have a put on its way.
- **Fix.** The node waits until each connection has closed or its caller has confirmed the notice. gRPC asks for that with a ping and then sends a second GOAWAY frame, but does not report it, so the server watches the headers of the frames that it sends.
- **Rejected.** Waiting for `GracefulStop`, which never returns while other nodes' streams are open. A longer quiet time, which would slow every stop and still be a guess.
- **Cost.** A caller that is paused or cut off makes a stop 1.5 s longer. A write that it has on its way after that still has an unknown outcome.
- **Tests.** `TestADrainAnswersAWriteThatArrivesLate` in `rpc` gives the same error without the fix. The test that failed is unchanged.
