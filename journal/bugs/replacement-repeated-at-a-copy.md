# A replacement that was repeated at another URL erased writes

**Found by** an independent test of the fixes to repeated commands.

**How it showed.** With one newer point, and a copy's URL or another spelling, the repeat ran again just after its job had ended.

**Cause.** A repeat was known by its digest or the URL's text.

**Fix.** All repositories count as one source, with the choice of point. Tables that a later plain restore has made are no longer protected by an earlier replacement, which was refused needlessly.

**Cost.** Replacing again from another repository's newest point needs a new `--id`.

**Tests.** `TestAReplacementFromARepositoryIsARepeatAtAnyURL`.
