# A point from the future expired the others

**Found by** an independent test with wrong clocks.

**How it showed.** After one point dated 40 days ahead, `--keep-within 2d` deleted points that were seconds old. In a copy, that point stayed the newest.

**Cause.** Ages counted from the greatest date.

**Fix.** No rule counts a point that is dated after the pruner's clock. A copy fails if such a point, which the source lacks, is the destination's newest.

**Wrong guesses and rejected fixes.** Counting from the earlier of now and the newest point would let the real points expire while the misdated one keeps backups paused.

**Cost.** Such a point stays until its date, or until it is deleted.

**Tests.** `TestAPointFromTheFutureExpiresNoOther`.
