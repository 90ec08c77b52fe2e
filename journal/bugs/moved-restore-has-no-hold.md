# A restore moved to a read-only copy with no hold and no consent

**Found by** an independent test of the fix for [restores without a hold](restore-without-a-hold.md).

**How it showed.** A restore's repository was lost, and `job resume --from` a read-only copy went on after one warning. A prune of that copy then deleted the point.

**Cause.** Only a new job looked at whether its hold had been taken.

**Fix.** `job resume --from`, and a repeated `restore` that adds or [reorders](restore-moves-to-its-mirror-unheld.md) URLs, need a hold at one of the URLs that they name, or else `--without-hold`. A hold at an earlier URL does not count, since that is the one being left.

**Rejected.** Refusing a job that opens tables early even with the flag. Its plan has fixed that, and tables that are open need the copy most.

**Cost.** `job resume` has the flag too.

**Test.** `TestAJobMovesToACopyWithoutAHoldOnlyByConsent`.
