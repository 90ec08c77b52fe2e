# A snapshot on a forgotten connection waited for ever

- **Found by** seed 350082 of the trial `forgotten connections`, in which a shard was still being copied, and so doubled up in a zone, a minute after its job. That run's logs were lost, so the match is by symptom; the test below shows the fault.
- **Cause.** Snapshots travel on HTTP connections of their own, and their sender had no time limit. It tested the path with a gRPC call, and closed the HTTP connections only if that met silence.
  Once the gRPC connection had been replaced some other way, nothing ever did.
- **Fix.** The receiver of an upload sends `102 Processing` each second, and the sender gives up after 6 to 9 s without one.
  A limit on the sender's writes would not do: a small snapshot fits in the socket's buffer, and a receiver may rightly stop reading for long under a rate limit.
- **Tests.** `TestAnUploadLeavesAForgottenConnectionThoughGRPCWorks` and `TestAnUploadMayTakeLong` in `internal/transport/rpc`.
- **Cost.** A change of protocol: a snapshot that takes over 6 s cannot be sent to a node of an earlier release.
