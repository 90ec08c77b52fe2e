# A restore kept blaming credentials that had been mended

- **Found by** an independent test of [the fix that keeps a store's error through a stall](stall-hid-denial.md).
- **How it showed.** Expired credentials were accepted again, and the store's bodies then stalled midway. The job went on saying that the credentials had expired, while its bytes rose.
- **Cause.** Only a whole piece cleared the last error, and a stall no longer displaced it.
- **Fix** (`internal/node/load/trouble.go`). A body that stalls after some bytes clears it too.
- **Cost.** None.
- **Test.** `TestBytesThatArriveBeforeAStallEndTheStoresError`.
