# A copy did not pass a take-over on

**Found by** an independent test of the fixes to repositories.

**How it showed.** A repository was put right with `--take-over`, copied back to its source, and lost. A restore from that source took the replaced point from a mirror.

**Cause.** A destination whose terms were up to date kept its whole history, and so never got the source's rejected terms.

**Fix.** Every copy leaves the destination with both lists. One with no history gets one for that, unless it has gone on with newer points.

**Cost.** The fourth release can then no longer open that destination, as it cannot open the source.

**Test.** `TestEveryCopyPassesATakeOverOn`.
