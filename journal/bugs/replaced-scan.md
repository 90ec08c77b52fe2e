# A scan of a table that was dropped and restored again said "being restored"

- **Found by** an independent test of clients.
- **How it showed.** A later page failed with `ErrBeingRestored`, whose documented next step is to wait. A program that then went on from its last key would join two tables.
- **Cause.** Nodes turned that answer into "no such table" for a later page, but the router passed on the catalog's own answer.
- **Fix.** The router does the same.
- **Test.** `TestAScanOfATableThatIsRestoredAgainEndsWithNoSuchTable` in `internal/transport/route`.
- **Cost.** None.
