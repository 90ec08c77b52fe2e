# Deleting a damaged entry undid a take-over

**Found by** an independent test of the first version of [histories](../restore/one-history.md).

**How it showed.** The error advised deleting the entry. Restores then gave a point that had been set aside. In another run, copies were refused as unrelated.

**Cause.** The design had assumed that the entry before is nearly as good. But only the last one knows of the last change.

**Fix.** Each entry is stored twice, for one more small write. If both are damaged, the advice includes a take-over.

**Test.** `TestAnEntryOutlastsDamageToEitherOfItsObjects`.
