# For a moment after a rebuild, a dropped table was listed as ready

- **Found by** two independent tests, of recorded histories and of the operator's tools.
- **How it showed.** The survivor had missed a drop. For about a second after `recover --catalog`, `tables` showed the table as ready, and `export` then failed with `no such table`. No pair of it was served.
- **Cause.** Look-ups wait until a table's shards are confirmed, but the listing called a shard unavailable only once it had been without a leader for an election's time.
- **Fix** (`internal/coordinator/listing.go`). A table is unavailable while one of its shards is unconfirmed.
- **Cost.** Every table is listed as unavailable for that moment.
- **Test.** `TestATableIsNotListedAsReadyBeforeARebuiltCatalogHasHeardFromItsShard`.
