# A table that was being replaced showed nowhere once its old table was dropped

- **Found by** an independent test of clients, which dropped or renamed the old table during `restore --replace`.
- **How it showed.** `get` said `no such table`. A wait for a glob, an export and a backup of every table all succeeded without it.
- **Cause.** The new table only reserved its name, and nothing handed it the name when that became free.
- **Fix.** The record that ends the drop or rename does so. From then on the table is like one that never had an old table, so no reader of names had to change.
- **Rejected.** Refusing the drop, which an operator may need in order to make room. That is done only until `upgrade finish`, since older coordinators would apply the record differently.
- **Cost.** None.
- **Test.** `TestATableThatIsBeingReplacedShowsOnceItsOldTableHasGone`.
