# A restore moved to its read-only mirror with no hold and no consent

**Found by** a third independent test of the fixes to repositories.

**How it showed.** A job had a read-only mirror, and lost its repository. A repeated `restore` that named the mirror moved the job there without `--without-hold`, although `job resume --from` refused to. A prune then deleted the point.

**Cause.** The [earlier fix](moved-restore-has-no-hold.md) checked for a hold only if the command added a URL.

**Fix.** It also checks if the command changes the order of the job's URLs.

**Failed fix.** The manual's promise was first narrowed to added URLs, which left the danger. It has been restored.

**Cost.** Repeating the original command also needs the flag if only its read-only mirror can be read, since that moves the job too. The refusal leaves the job as it is. A job still falls back on its mirrors by itself, having warned of each at which it has no hold.

**Test.** `TestAJobMovesToItsMirrorWithoutAHoldOnlyByConsent`.
