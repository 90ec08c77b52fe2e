# A repeated `backup --to` succeeded without the writes from before it

- **Found by** an independent test.
- **How it showed.** The command was interrupted, the application made its last writes, and the command was run again. It attached to the first job without saying so, and exited with 0.
- **Cause.** Only a backup to a repository had the rule that a job which has set its backup point cannot stand for a new command.
- **Fix.** The rule holds for every backup. A repeat with the job's `--id` still attaches, and says what the backup may lack.
- **Test.** `TestARepeatedBackupHoldsTheWritesFromBeforeItOrIsRefused` in `test/whole`.
