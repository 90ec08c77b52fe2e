# A path that ends each connection after 60 kB was not relayed

- **Found by** reading, and shown on real processes with a firewall rule between a leader and a follower.
- **How it showed.** All 30 puts of 1 MB succeeded. With resets, the follower never caught up, `verify` had not ended after 60 s, and `status` named a failing copy but no path.
  With silent drops, `verify` failed and `status` listed nothing.
- **Cause.** A route is suspect only until a new connection works, and each passes its test of 9 KiB.
- **Fix**. Three resets start a test: two echoes of 256 KiB between small ones. If only the large ones are reset, the link takes a relay for a minute, and names the path.
- **A failed first try.** It held in only half of the runs. A direct dial that was under way ended the relaying at once, and the test's own resets did not reach the reader.

| Rejected | Why |
|---|---|
| Count resets alone | A member resets connections too, as when it refuses a snapshot, and `status` would name a sound path |
| Pad every new connection to 256 KiB | Each dial would pay, in every cluster, and earlier releases refuse an opening of over 32 KiB |

- **Cost.** A link that sees resets sends one large echo in 10 s at most. A bad path interrupts its calls once a minute, and a mended one is named for up to that long.
- **It can be slow.** A test that gives no verdict is repeated after 10 s. In 5 of 96 runs the relay had not been found after 3 s, and beside a caller that sent only large calls it took 13 s.
  Those runs came before [servers accepted the large echo](path-test-echo-refused.md), which removed one cause.
- **It did not help** against silent drops, higher limits or clients' own paths, and [was replaced](path-that-resets-after-a-megabyte.md).
- **Test.** `TestAPathThatResetsBusyConnectionsIsRelayed`.
