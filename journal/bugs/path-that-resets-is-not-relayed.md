# A path that ends each connection after 60 kB is not relayed

- **Found by** reading, and shown on real processes with a firewall rule between a leader and a follower.
- **How it shows.** All 30 puts of 1 MB succeeded. With resets, the follower never caught up, `verify` had not ended after 60 s, and `status` named a failing copy but no path.
  With silent drops, `verify` failed and `status` listed nothing.
- **Cause.** A route is suspect only until a new connection works, and each passes its test of 9 KiB.
- **It is still open.** One fix was built, and left out.

**The attempt.** Three resets started a test: two echoes of 256 KiB between small ones. If only the large ones were reset, the link took a relay for a minute, and named the path.

| Trial | Result |
|---|---|
| Real processes, resets | The path was relayed and named in 2 of 2 runs |
| Real processes, silent drops | No help |
| One process, a caller that sends only large calls | The relay was found after 13 s, as those calls reset the small echoes too |
| One process, only uploads | The test timed out in at least 3 of 6 runs, for a cause that was not found |

| Also rejected | Why |
|---|---|
| Count resets alone | A member resets connections too, as when it refuses a snapshot, and `status` would name a sound path |
| Pad every new connection to 256 KiB | Each dial would pay, in every cluster, and earlier releases refuse an opening of over 32 KiB |

The next try should make its test on a connection of its own, and count silences too.

**Test.** `TestAPathThatResetsBusyConnectionsIsRelayed`, which is marked.
