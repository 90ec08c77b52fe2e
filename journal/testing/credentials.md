# An independent test of credentials

A tester who had not written the code listed the manual's promises, read the code behind each, and tried them on real processes on one machine:
three coordinators and three to six nodes, through the commands, the Go client, plain gRPC and curl. Each case ran once or twice.

## Promises

| Promise | What was run | Result |
|---|---|---|
| A scope, `--read-only` and the monitor role hold, also through forwarding | The seven KV calls and `Locate`, with three credentials on two tables at each of four nodes. Scans with another table's id | Held |
| Only operators change the cluster, and clients see none of it | Every admin call with an empty request, some 40 commands, and four HTTP paths on a node and a coordinator | Held |
| Listings, exports and waits see only the scope | `tables`, `export`, `table wait '*'` | Held |
| A scope follows names | A rename out and one in; `restore --replace --keep-old` | Held |
| A refused write changes nothing | Puts, conditional puts and bulk writes across a revocation, all read back | 885 confirmed writes were there, and none of 4,455 refused ones |
| A revocation ends open waits | `table wait` | It ended after about 3 s, with the reason |
| Revocations outlast restarts and recoveries | A node that missed one, with the catalog down; all processes killed; coordinators on old and on empty disks; plain and forced recovery | Held on nodes. Finding 2 |
| Sound credentials are never locked out | One was tried at every running process after each of those faults | Held |
| The third release's credentials work, and can be revoked | A cluster made by that release, restarted with this one | Held |
| The authority changes without a stop | The manual's three rounds, under six writers | 11,203 writes, none failed or lost; the slowest took 27 ms. Revoked names stayed so. Findings 1 and 4 |
| Operators' actions are logged by name | Profiles, a compaction and a recovery | Held, but an HTTP action has no second line. The manual now says so |
| Mistakes get clear errors | 20 misuses of `cert issue` and `cert revoke` | Held, but see finding 3 and what is left |

## Findings

1. **A change of authority could give wrong answers.** The manual made the new authority with a plain `init`. That opened a new founding period, voided the file `founded`,
   and turned off the check for two catalogs, since all three go by the authority. With the coordinators and three of six nodes then emptied, the cluster said `no such table`, let the table be created again,
   and said `no such key` even after the old nodes had returned. Without the change of authority it said `unavailable`. Now `init --replaces` dates the authority so that its period is over.
   The date reaches read-only folders and old copies, which another marker file would not. A plain `init` cannot know that a cluster exists, so it still opens a period.
2. **A restarted coordinator forgot revocations.** It had them only in the catalog's log, which it replays once the others answer. Alone, it gave a revoked operator its heap profile.
   With the nodes down and the other two coordinators emptied, that operator's `recover --catalog --force` was accepted. Coordinators now store the list and ask each other, with the nodes' code.
3. **Renewing unnamed credentials hid the name that revokes them.** Their name is a fingerprint. After a folder was given `--name app --read-only` and `app` was revoked, a copy of the earlier folder still wrote.
   `cert issue` now prints the former name.
4. **An authority that trusted both could not issue.** With the old certificate first in its `ca.pem`, it failed with `private key does not match public key`. It now finds its own.
5. **`cert revoke` reported success for a misspelt name,** since issuing needs no cluster and so the catalog knows no names. It now needs evidence that the name exists, or `--force`.
   A list in the authority's folder alone would make every other operator pass `--force` by habit. The names that running processes have seen would alone miss unused credentials. Either now counts.

## Left as it is

- If all three coordinators have old or empty disks, they accept a revoked operator until a node calls: for about half a second with nodes running. The manual states this.
- A certificate of the former authority gets `tls: certificate required` after 15 s, with advice to check the coordinators.
- `cert show` does not name an expired certificate, and `up` goes on waiting when its own operator is revoked, although it says why.
- `--tables 't[1]'` also covers `t1`, and `--tables 'a/*,b/*'` is one pattern.

## Not tried

Partitions and relays, full or frozen disks during a revocation, 20,000 revocations, a cluster of mixed releases, the web page's content under a monitor, and the hidden reasons of failed tables.

## Finding the code from the manual

The tester first wrote down the way of a restored file, a put and a backup from the README and the architecture page alone. The packages and their order were right, as far as a look at the entry points showed.
The page named `node/kv.go` as proposing a put, which `node/write.go` does, and did not say where a backup is accepted and driven. Both are mended.
