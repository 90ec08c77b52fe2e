# A moment's silence hid why the store refused a restore

- **Found by** CI: `TestADenialWithoutTheRightToListPausesTheJob` failed once.
- **How it showed.** The store had denied every file for 30 s, and the job said only "the store has stopped sending data; check the store and the network".
  Holding a denying store's answers for 2.6 s gives the same line on real processes, every time. In CI the store runs inside the test's process, and the failing poll came about that late.
- **Causes.** A node kept only its latest failure, so one request that it gave up displaced any number of denials. And it counted the store as silent since its last
  byte of data, so the waits for denials added up to the two seconds that should prove a stall. That also made a store that only throttles count as unreachable.
- **Fix.** A stall never displaces an error, and every error ends the silence. A store that does fall silent is reported with its last error: "...; before that: access denied".
- **The same mistake elsewhere.** Restores and backups quoted one node's trouble and listed every troubled node after it, whatever theirs was. They now list the others as "also held up".
- **Rejected.** Keeping the error alone would go on blaming credentials that have since been mended, while the network is down.
- **Wrong guess.** Stopping the nodes, or every process, for 2.6 s did not show it.
- **Cost.** None.
- **Tests.** `TestAStallDoesNotHideTheStoresError` in `load`, and `TestNoNodeIsGivenAnothersTrouble` in `units`. The test that failed is unchanged.
