# `Ranges` answered for a table that was gone, and its ranges could mix two tables

- **Found by** an independent test of clients.
- **How it showed.** After a drop and a new restore, `Ranges` returned the old table's ranges with no error. By reading, a parallel scan could take some ranges from a table and others from its successor.
- **Cause.** It answered from the route cache, and set no `TableID`.
- **Fix.** It looks the table up, and ties each range to that table's id. While the catalog is down it still answers from the cache, and the id then guards the scans.
- **Test.** `TestRangesBelongToTheTableAsItIsNow` in `client`.
- **Cost.** One look-up for each call.
