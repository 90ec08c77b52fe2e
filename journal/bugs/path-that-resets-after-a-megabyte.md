# A path that cut each connection after 1 MB, or silenced it, was not relayed

- **Found by** an independent test with a firewall rule between a leader and a follower.
- **How it showed.** With values of 2 MB, `status` named no path after a minute, and `verify` failed. With silent drops, it called the follower failing.
- **Cause.** The [first test of a path](path-that-resets-is-not-relayed.md) counted only resets, and sent a fixed 256 KiB over the shared connection. There, silence could as well be a busy peer.
- **Fix** (`internal/transport/rpc/cuts.go`). Each connection counts its bytes. Two that end by a reset, or are closed while stuck, start a test on connections of its own, which carry as much as the lesser of the two did. The path is left only if it fails, a relay then passes, and it fails again at about the same count. A busy or stopping member does not do that. Clients follow the same rule.
- **The bound.** A test that passes sends 64 KiB more than half of what those connections had carried, at most, and none is made past 60 MiB, which holds any message three times. It takes one of the process's slots for tests.
- **A fault of the first version.** Full links silence connections too, and the test then added megabytes to them. On links of 100 kB/s, a standby's point took over five minutes in 5 runs of 6, against 1 of 6 without the test. A test now ends at the first echo that takes half a second.
- **Deleted:** the fixed echo, the count of gRPC's resets, and the return to the direct path after a minute, which interrupted calls each time. The path is now tested every 10 s beside the relay.
- **On real processes,** with a firewall that drops after 60 kB, drops after 1 MB, or resets after 1 MB: `status` named the path after 12 to 13 s, and `verify` passed. With the first of these rules, the code before had not ended `verify` after 60 s.
- **Cost.** A look at the clock for each read and write of a connection. A path that silences only uploads takes about 23 s to leave, since each stuck upload is given 9 s.
- **Tests.** `TestAPathThatCutsConnectionsIsRelayedUntilItIsMended`, `TestAClientLeavesAPathThatCutsItsConnections` and `TestAMemberThatCutsConnectionsOnEveryPathIsNotRelayed`. The test network's silent drop now loses both directions, as a firewall's does.
