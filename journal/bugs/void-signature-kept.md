# With the coordinators down, a client that had outlived a table's replacement could lose access to it

- **Found by** an independent test of [the fix for cached routes](cached-routes-need-the-catalog.md).
- **How it showed.** A table was dropped and made again, or swapped by renames, within one shard, and a client went on using it. When the coordinators and that shard's leader later died, its keys were unavailable to that client.
- **Cause.** A node that found a request's signed name fenced asked the catalog and answered. The client saw no failure, and so kept the old signature, which the next leader could not use. A rebuild of the catalog voids signatures just as silently.
- **Fix.** A node that remembers a later answer than the request's puts it into the reply's trailer. The client keeps one signature for all of a table's routes, and replaces it. The node passes on the catalog's own bytes and signs nothing itself.
- **Rejected.** Only telling the client to look the table up again: the catalog may be down by then. Refusing the request: it would fail during an outage although the node knows the answer.
- **Cost.** One more look at the node's cache of names for each request, and 48 bytes in a reply after a change. Clients built before this change ignore the trailer.
- **Tests.** `TestACachedRouteOutlivesItsTablesReplacement` in `test/e2e`, and `TestASenderWithAnEarlierAnswerIsGivenTheLaterOne` in `internal/transport/names`.
