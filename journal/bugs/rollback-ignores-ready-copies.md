# `--ready-copies 3` had no effect on a rollback

- **Found by** an independent test.
- **How it showed.** With one node down, `restore --replace --ready-copies 3 --wait tables` reported a table whose change only two disks had.
- **Cause.** A switch opens once its patch is committed, and never looked at the flag.
- **Fix.** With that flag the tables are loaded beside the old ones, on three live nodes. A range of keys cannot be, so it is refused.
- **Rejected.** Keeping the table closed until the third replica has the patch: one absent node would make the pause endless.
- **Test.** `TestAReplacementThatAsksForThreeCopiesOpensWithThree`.
