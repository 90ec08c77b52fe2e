# A backup over a slow link threw its work away, and might never end

- **Found by** an independent test of the operator's tools, with a store capped at 200 kB/s to 4 MB/s.
- **How it showed.** Backups took longer than the cap explains. At 200 kB/s the job said that the store did not answer, and the stored bytes went down as well as up.
- **Cause.** An upload shows progress only while its body is read, and a socket's buffers take a whole small file at once. Two rules read the silence that follows as a fault.
  Every upload was given up after 6, 12 and 24 s, whatever earlier ones had shown, and then its copy failed and deleted its files. And a piece moved to another node after 3 s, which also deletes them.
- **Wrong guess.** The second rule, which no release has, was blamed for all of it. At 200 kB/s the last release lost its work in just the same way, through the first.
- **Fix.** Both times follow the store. A node's uploads share a timeout that doubles when it runs out, and otherwise tends to three times the silences of stored files.
  A piece moves after 3 s plus three times the longest silence after which the store took a file. A silence that led to nothing does not count, so a node that is cut off teaches nothing.
  An abandoned connection is reset, since the kernel would go on sending its upload beside the retry.
- **Rejected.** Asking the kernel what the peer has acknowledged. That is not portable, and misses the buffers of the store and of proxies.
- **Tests.** `TestUploadsLearnHowSlowTheirLinkIs`, `TestASecondCopyOverAVerySlowLinkSucceeds`, `TestAnAbandonedUploadIsNotSentOn` and `TestACopyIsNotStalledByAWaitThatIsUsualForItsStore`.
- **Cost.** After a slow or silent spell, a lost upload is noticed later, and a cancelled job waits longer for the answers to whole uploads: 10 minutes at most. The first tries on a slow link are still wasted.

Single runs on three nodes of a busy machine, against `lab store --bandwidth`:

| Cap and backup | Before | With the timeouts | And the reset |
|---|---|---|---|
| 1 MB/s, 28 MB | 31 and 43 s | 31 s | Not run |
| 200 kB/s, 28 MB | Still paused after 150 s | 220 s | 190 s |
| 50 kB/s, 11 MB | Still paused after 480 s | 629 s | 470 s |
