# With the coordinators down, cached routes did not always work

- **Found by** an independent test of clients: 9 of a table's 13 shards were unavailable, although the client had their routes and every node was well.
- **Cause.** A request carried only the table's name, and a node knew a name only if it had served it before.
- **Fix.** The catalog signs its answer to a look-up, and a direct request carries that. A node remembers the later of it and its own answer. Both may be stale, and the shards' fences make that safe in the same way.
  The key is the cluster's random id, which clients never learn, and the mark of the catalog's last rebuild, so answers from before a rebuild are void as the nodes' own are.
- **Rejected.** Sending the bare id: a node would serve a hidden table, or another cluster's table with that id, on a client's word. Always preferring the request's answer: after a rename and back,
  each request of a client with the old version would go to the catalog. Asking other nodes: the only one that knows the name may be down.
- **Cost.** 48 bytes of metadata, which HTTP/2 indexes after the first request, and one HMAC for each look-up. A node asks the catalog less than before. Clients built before this change are served as they were.
- **Tests.** `TestCachedRoutesServeEveryShardWhileTheCatalogIsDown` in `test/e2e`, and `TestOnlyWhatTheCatalogSignedIsBelieved` in `internal/transport/names`.
