# A folder whose sync took over a minute never took a backup

- **Found by** a review of the backup code.
- **Cause.** A copy with no sign of life for a minute counts as hung, and fails. On such a folder every try did.
- **Fix.** When the call of such a copy returns after all, the node doubles its patience for the rest of that cut. A call that never returns changes nothing.
- **Test.** `TestAStoreThatIsOnlyVerySlowTakesACopyInTheEnd`. It was not tried on a real file system.
- **Cost.** The first tries are wasted.
