# A name in each process's certificate

## The problem

All nodes and coordinators shared one certificate. Whoever read it from one machine could join as any process and rewrite the catalog's copies, until the authority was changed in three rounds of restarts.
[A first attempt](../testing/attempts-that-were-not-kept.md) made servers refuse a revoked node, but clients still took it for a server.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a certificate name its process? | Its common name, up to the last `@`. So the existing revocation of names serves, and `node-1@2` follows `node-1` | The name alone: revocations are for good, so a leak would cost the process its data folder. A second field and flag: two names to explain |
| How is a coordinator told from a node? | A URI beside the unit `node`, which the fifth release ignores | A new role, which that release would refuse. No distinction: a node could then call the keepers, or ask for a seat under its own name |
| How are shared certificates revoked? | All go by one name, `shared-node` | A hash of each, as for unnamed clients. Every renewal has another, and nobody knows which still exist |
| Where are claims checked? | In each handler that takes a name: hello, deletion request, loan, Raft link, stamp, snapshot, greeting and request for a seat; and in a server's welcome. A replica also drops messages for a member that its roster seats elsewhere | Once, in a connection's opening: the names in later messages would still be believed |
| How does a client learn of a revoked server? | The welcome carries the names' hashes, if the client's digest differs: 160 kB at the limit of 20,000 | The names, which clients may not list. A poll: a timer in every client, and load on every server. Short-lived certificates: an authority that must be online |
| What do `up` and the Kubernetes files use? | The shared form | Under `up` the authority's key lies in the same folder, so names would protect nothing. A StatefulSet has one secret for all its pods, and a mount for each could not be tested without a kubelet |

Revoking processes' credentials can stop a cluster, so three things are refused: the shared name while a member has not shown another, the leader's own name, and a restore whose list has a name that a connected process uses.
Before cluster version 6 it is refused too, since the fifth release would confirm the revocation and not enforce it.

## What is left

- A node's credentials still read and write every table, and can spread revocations. Names bound a leak in time, and do not make Raft tolerate a liar.
- A caller does not know which node should answer at an address, only which addresses are coordinators'. Someone who also controls the network can answer there under their own name.
- A client that opens no new connection does not learn of a revocation, and plain gRPC clients never do.

## Lists that cannot be read

A restore used to warn of an unreadable list, and to refuse only if the whole store had failed, which it told by reading the root again. With the main store down and a lagging mirror, a revoked name then worked again.
Now any list that cannot be read refuses it, unless a flag is given. For a repository that includes a URL that did not show what it holds, such as an unmounted share, and the list of one that only lacks the point is read too.
The cost is one more flag on a night when a store is down.
