# `up` on a copy of a cluster's folder said "ready"

- **Found by** an independent test of the operator's tools.
- **How it showed.** With the original running, `up` on a copy exited with 0 although all of its processes had failed to listen. A drop in "the copy" then destroyed the original's table.
- **Cause.** `up` took any answer at an address for its own process's, and a copy has the same addresses and credentials.
- **Fix.** Before it starts anything, `up` fails if something listens at the address of a process that is not running. A lock for each set of ports keeps two copies from passing that check together.
  Having each process say its pid was rejected: `up` would fail rightly, but only after the copy's nodes had joined the original in place of any that were stopped.
- **Test.** `TestUpStartsNothingBesideARunningCopyOfItsFolder` in `internal/process/local`.
- **Cost.** One refused connection for each stopped process. The refusal takes 2 s, since a process that was just killed holds its port for a moment.
