# An empty internal request crashed a node

- **Found by** an independent test of the operator's tools, which sent an empty message to each of 39 methods. It needs a node's credentials.
- **Cause.** `Backups.Cut` read the request's piece without checking that it had one. The coordinator trusted a piece's number in the nodes' answers in the same way.
- **Fix.** Both are checked.
- **Test.** `TestARequestWithoutAPieceIsRefused` in `internal/node/upload`.
- **Cost.** None.
