# A copy succeeded onto rotten objects

**Found by** an earlier test of repositories.

**How it showed.** The point that it had just added failed `inspect --check`.

**Cause.** It trusted objects of the right size.

**Fix.** It [reads the destination](../restore/what-prunes-and-copies-read.md), and mends it.

**Wrong guesses and rejected fixes.** The first fix needed all of a point's extents of a bundle to be sound in the source. A test with rot on both sides showed that bundles must be mended extent by extent.

**Cost.** A full read of the destination, unless `--skip-existing` is given.

**Tests.** `TestACopyMendsWhateverHasASoundCopyOnEitherSide`, `TestACopyChecksThePointsThatOnlyTheDestinationHas`.
