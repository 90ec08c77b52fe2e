# One multi-get returned keys from before a rollback and from after it

- **Found by** an independent test, in plain use.
- **How it showed.** Twelve keys in five shards were rolled back while readers asked for all of them. Most rollbacks gave several answers, with no error, that the table had never held. A swap did the same.
- **Cause.** Shards take their fences at different moments. One part of the request read the old table, and another was refused, repeated, and read the new one. Scans carry the table's id from page to page, but a multi-get had none.
- **Fix.** Each answer names its table's id. The router, which also serves plain gRPC, and the Go client across its requests, read everything again if two ids differ. They do not just repeat the parts with the lower id, since a rename can bring an older table.
- **Cost.** A field in the response, and one more reading beside a switch. It holds once the client, or the node that forwards for it, is new.
- **Tests.** `TestNoMultiGetSeesPartOfARollback`, `TestAMultiGetJoinsNoAnswersOfTwoTables`, `TestVerifyGivesNoSumOfAHalfChangedTable`.

The other calls that span shards:

| Call | Verdict |
|---|---|
| `verify` | Had the same fault. It sums by stored id, which a rollback keeps, so it printed the sums of a half-changed table and exited with 0. It now says that the table was being replaced |
| Scans, with or without reading ahead | Every later page, and every part, carries the first page's id |
| `export` | Every range carries the id from the listing, so a rollback fails it |
| `diff` | Every part carries the table's version, and a table in mid-switch is refused |
| `WriteMany` | Reads nothing, and is not atomic. Each write is before the switch and discarded, or after it and kept |
