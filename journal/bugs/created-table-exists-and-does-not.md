# `CreateTable` said that a table existed, and `Put` then said that it did not

- **Found by** an independent test.
- **How it showed.** Eight instances of an application started together on a new cluster. Seven got `ErrTableExists`, and then `ErrNoSuchTable`.
- **Cause.** A table that waits for a new shard holds its name, which the check of names took as existence. Look-ups deny such a table.
- **Fix.** A name whose table is being created, dropped or renamed is busy (`catalog.Changing`), so the second command waits for the first. Only the error of a skipped command differs, so coordinators of two releases stay equal.
- **Cost.** A create of a name whose table is in mid-change waits up to 15 s, where it was refused at once.
- **Test.** `TestEveryRequestTellsTheTruthInEveryState`, which holds a table, its shard and its job in 18 states and makes 14 kinds of request in each.
