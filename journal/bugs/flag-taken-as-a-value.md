# An empty variable turned a dry run into a real replacement

**Found by** an independent test of the commands.

**How it showed.** `restore --replace --id $ID --dry-run`, with `ID` unset, replaced the tables under the job id `--dry-run`.

**Cause.** The flag parser takes the next word as a value, whatever it is.

**Fix.** Every command refuses a value, given as a word of its own, that is one of its flags.

**Cost.** Such a value must be written as `--flag=VALUE`.

**Tests.** `TestBadUsageExitsWithTwo`.
