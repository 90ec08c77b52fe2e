# A scan with a restoring table's own id said "no such table"

- **Found by** an independent test of clients. The fix in [bug-replaced-scan.md](replaced-scan.md) brought it to the Go client.
- **Cause.** The router and the nodes took any "being restored" for a request with an id to mean another table. But listings give out ids too.
- **Fix.** The `Failure` has the hidden table's id, and both compare it.
- **Test.** `TestAScanOfATableThatIsRestoredAgainEndsWithNoSuchTable` in `internal/transport/route`. Its new table now has a new id, as in a real cluster.
- **Cost.** A new field, `Failure.table_id`. An older coordinator does not set it, and its "being restored" is passed on.
