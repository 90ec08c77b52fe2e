# After a rollback, the manual gave the wrong names for saved copies

- **Found by** an independent test.
- **How it showed.** The manual said that a node's saved copy calls each table by its `id`. After a rollback the lost writes were under another number, so an operator could find nothing, and delete them.
- **Cause.** A rollback gives a table a new id for clients, while its keys keep the first. `tables --json` gave that as `stored_id`, but only then.
- **Fix.** `tables --json` always has `stored_id`, and the manual names that. The files cannot use the clients' id, which the next rollback would change again.
- **Test.** `TestTheListingGivesTheIDThatSavedCopiesHave`.
