# Limits in the certificate, and revocations that only grow

## The problem

In a trial of the product as an operator uses it, a team that was meant only to read deleted another tenant's keys. Every client certificate could use every table,
Prometheus needed an operator's, no log said who had dropped a table, and only a new authority took a certificate back.

## Where limits live

Only the chosen options were built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Grants in the catalog, by name | They could be edited. But issuing would need a running cluster, a restarted node would need the catalog to serve, and a forced recovery could widen a grant again |
| In the certificate, under the old unit `client` | The third release reads only the unit, and would give full access |
| In a critical X.509 extension | Old servers refuse it, but so does Go's own verification in new ones, which would have to be replaced |
| **In the certificate, under a new unit** | Chosen. A cluster of the third release refused read-only, scoped and monitor certificates, and its command line worked with a scoped one against a new cluster |

A scope is a set of names, not of ids. Every request already names its table, and fences already keep a stale name from reaching a shard, so renames and replacing restores needed no code.
Listings and waits did: their ranges are cut to the scope's, so that they cost only its tables, and waiters share a verdict only if they share a scope. The error for an ambiguous pattern, and the reason of a failed table, could each have named another tenant's table.

The certificate is parsed once for each connection. A request's check (`BenchmarkCheck`, three runs) takes 25 to 26 ns with no scope and 301 to 303 ns with `billing/*`, and allocates nothing.

## Revoking

| Option | Verdict |
|---|---|
| By serial number | Needs a record of everything issued, and renewals multiply the serials |
| By name, up to the time of revoking | The name could be used again, but an issuer whose clock is ahead would make a certificate that escapes |
| **By name, for good** | Chosen. The set only grows, so copies join without versions, lineages or clocks. The price is a new name after a leak |

The catalog, orders, loans, hellos and each process's disk all carry the same set. The leader adopts names even from a node that it refuses, since after a forced recovery that node is the likeliest to know more.
So two clusters under one authority share their revocations if a node's folder is moved between them, as they share their certificates.

A revocation sets a flag on each of the name's connections, and closes them 2 s later. Cancelling each call's context was the alternative: it costs every request, and does not end a handler that is blocked in a send, or a relay.

## Wrong guesses

- That sending revocations with orders and loans was enough. A node forwards without either, so one that gets no orders now asks for them.
- That it was enough to hold back a restarted node's look-ups. A direct request is admitted first, and waits for orders afterwards. Clients' connections now wait, for at most a second.
- The list was first stored under `nrevocations`, which lies in the remnants' prefix `nr`, so the node did not start again. And the scratch coordinator of a recovery had no server to tell, and crashed. The test of restarts and recoveries found both before the change was merged.
- That a coordinator needed no list besides the catalog, and that a plain `init` could make the next authority. [An independent test](../testing/credentials.md) disproved both.

## Applications that make their own tables

An application with a table for each tenant needed an operator's credentials to create one, and so could read every table and drop any.

| Option | Why or why not |
|---|---|
| Let every client that may write create and drop | Credentials that are already issued would gain the right to delete whole tables |
| A new role | A scope and a role are separate things in a certificate, and only clients have scopes |
| **A flag of the client role, `--manage-tables`** | It is stored beside the scope, so a release that does not know it allows the holder nothing. One rule covers create, drop and rename: every name in the request must be in the scope |

A drop may list tables by id and name. The catalog already refused an id whose table has another name, but its error gave that name, which a client could have used to
list other tables. The error now leaves it out. A client may not list nodes or jobs, so it takes the revision that makes its command safe to repeat from `ListServers`.
