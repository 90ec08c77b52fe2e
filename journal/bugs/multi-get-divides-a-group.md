# A multi-get of one key group returned part of an atomic batch

- **Found by** an independent test of clients, in 6 of 1,984 answers to new clients.
- **How it showed.** The first keys came from one batch and the rest from another.
- **Cause.** The router asked its cache for each key's route. If another call filled the cache midway, the group went out as two requests. A guard kept only equal keys together.
- **Fix.** A key follows the earlier keys of its group. Bulk writes, and requests that a node forwards, use the same code.
- **Cost.** None. Programs that use the Go client need to be built again.
- **Test.** `TestARouteThatArrivesMidwayDividesNoKeyGroup`.
