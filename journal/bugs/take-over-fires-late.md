# A lost cluster's take-over took effect on its return

**Found by** an independent test of the first version of [histories](../restore/one-history.md).

**How it showed.** The owner repeated `--take-over`, and was lost during that job. When it returned, it took the repository from its replacement.

**Cause.** Only a claim marked the flag as used, and the owner needed none.

**Fix.** The flag always begins a term, and lapses with the job's first attempt. A failed job that is resumed no longer has it.

**Test.** `TestTheOwnersOwnTakeOverCannotFireLater`.
