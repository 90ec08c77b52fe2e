# Processes acted on messages from another cluster

- **Found by** an independent test of recoveries.
- **How it showed.** A new cluster's node followed the leader of a lost cluster's shard, and served its pairs. A refused folder's revocations were adopted.
- **Cause.** No connection named its cluster, and both catalogs count ids from 1. A hello's revocations were taken before it was judged.
- **Fix** (`internal/transport/rpc/cluster.go`). The opening states the cluster, and each call is checked against it. A coordinator that knows its cluster ignores other clusters' revocations.
- **A wrong first try** refused every call but a node's hello. `recover --catalog` then no longer saw another cluster's nodes, so a keeper's list of its copies may cross too.
- **Limits.** Processes of earlier releases state no cluster. A coordinator with an empty disk cannot tell whose revocations it hears. It refuses those names meanwhile, and keeps only its own cluster's once it has one (`process/revocations.go`).
- **Tests.** `TestANodeTakesNoCallFromAnotherCluster` in `internal/node`, and `TestAFolderOfAnotherClusterRevokesNothing` in `test/e2e`.
- **Cost.** An empty node takes no other node's internal calls until it has joined.
