# A path that resets each connection after 1 MB is not relayed

- **Found by** an independent test with a firewall rule between a leader and a follower.
- **How it showed.** With values of 2 MB, `status` named no path after a minute, and `verify` failed.
- **Cause.** The [test of a path](path-that-resets-is-not-relayed.md) needs two echoes of 256 KiB in a row to be reset.
- **Still open.** No fix was tried. A larger echo only moves the limit. Sending as much as the reset connections had carried needs a bound and a way to tell old, sound connections apart, or one reset could start a test of gigabytes.
- **Test.** `TestAPathThatResetsAfterAMegabyteFailsItsTest`, which is marked.
