# Rules for connections and clients

Each rule is followed by the bugs that taught it.

- **Repeat a write only with proof that it was not applied.** The proof must not depend on anything that the application supplies.
  - [The Go client applied a put twice with some dialers](../bugs/write-sent-twice.md)
- **Detect failures apart from any caller's deadline.** Otherwise callers with short deadlines never learn of them.
  - [Callers with short deadlines kept a dead connection for 20 s](../bugs/dead-connection-kept.md)
  - [Clients with short deadlines never learned that a node had gone](../bugs/short-deadlines-never-learn.md)
- **Failures come together.** When one node is silent, test the idle ones before trusting them with a write.
  - [After a zone was cut off, a client's puts kept failing for 20 s](../bugs/a-write-lost-to-each-silent-node.md)
- **Time out on silence.** A long transfer may be healthy, and a dead connection may accept writes. Have the receiver signal progress.
  - [Requests were given up while their bytes were still moving](../bugs/slow-links.md)
  - [A snapshot on a forgotten connection waited for ever](../bugs/snapshot-on-a-dead-connection.md)
- **Failure detection and retries must not add to an overload.** Probe less often when every path is slow. Bound retries for the whole process, since calls pile up.
  - [A large cluster on starved machines never started](../bugs/connection-storm.md)
  - [Retries kept an outage going after its cause had gone](../bugs/retry-storm.md)
  - [Tests of paths and searches for relays fed an overload](../scale/overload.md)
- **No client may hold all of a shared budget.** Count bytes that wait for a client apart from the node's own work.
  - [One client could hold a node's whole budget](../bugs/one-client-holds-the-budget.md)
  - [One paused client with thousands of reads in flight could stop all requests to a node](../bugs/paused-client-holds-every-call.md)
- **Budget the memory that is really used.** Pooled buffers and escaping can multiply a value's size, and earlier values do not predict later ones.
  - [Each queued reply of just over 32 KiB took 1 MiB](../bugs/queued-replies-take-a-mebibyte.md)
  - [Export read far past its budget when values were control characters](../bugs/export-of-control-characters.md)
  - [An export read too far ahead when large values followed tiny tables](../bugs/export-reads-far-ahead-after-tiny-tables.md)
- **A table's name can change hands.** Tie an operation of several requests to the table's id.
  - [`Ranges` answered for a table that was gone, and its ranges could mix two tables](../bugs/ranges-of-another-table.md)
  - [A scan of a table that was dropped and restored again said "being restored"](../bugs/replaced-scan.md)
- **Addresses pass to other clusters, and a rollback uses ids again.** Check whose a cached answer is, and send its holder back to its own coordinators.
  - [A client followed a reused address into another cluster](../bugs/client-follows-an-address-into-another-cluster.md)
  - [After a rollback, a running client read and overwrote another table](../bugs/names-outlive-a-rollback.md)
- **Access checks must work without the catalog.** Each process stores the revoked names itself, and enforces them from its start.
  - [A restarted coordinator forgot revocations](../testing/credentials.md#findings)
