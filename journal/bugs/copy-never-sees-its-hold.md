# A copy to an Azure prefix with a backslash never ended

**Found by** an independent test of object stores.

**How it showed.** The copy printed nothing, and went on for as long as it was watched.

**Cause.** The emulator stores a backslash as a slash, so listings lacked the copy's hold. It took that for released, and started again.

**Fix.** Such URLs are refused. In any store, a command's hold counts as lost only if a read confirms the listing.

**Cost.** Such a URL must be written with a slash.

**Tests.** `TestACopyEndsIfTheStoreDoesNotListItsHold`, `TestOnlyAzureRefusesABackslash`.
