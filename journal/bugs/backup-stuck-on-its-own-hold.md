# Without the right to delete, a backup to Google was stuck on its own hold

**Found by** an independent test of object stores.

**How it showed.** After one failed try at a cut, the job stayed paused with a denial.

**Cause.** It stored the same hold again, and replacing an object there needs the right to delete.

**Fix.** A hold's name fixes its contents, so a denied write counts as done if the object exists.

**Cost.** One read after a denial.

**Tests.** `TestCommandsWorkUnderARetentionPolicy`.
