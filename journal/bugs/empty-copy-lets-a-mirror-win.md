# A mirror that lagged won over a copy with no point yet

**Found by** an independent test of [histories](../restore/one-history.md).

**How it showed.** A copy was killed before its first root. A restore from it and an old mirror took the mirror's point, although the history named a later one.

**Cause.** With no point listed, the choice did not say which one was missing.

**Fix.** It does, so the comparison of the URLs refuses the restore.

**Test.** `TestACopyWithNoPointYetNamesTheOneToCome`.
