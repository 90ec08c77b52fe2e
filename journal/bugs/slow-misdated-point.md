# A slow backup that was cut under a fast clock displaced newer points

**Found by** an independent test of recovery points.

**How it showed.** A `--full` backup took its cut while the clock was 40 s ahead. The clock was corrected, and a standing backup added later writes. The full point then became the newest, and a prune deleted the others.

**Cause.** A backup compared its clock only with the points already stored, and only before its cut.

**Fix.** It also compares with the cuts that the cluster is still storing, and pauses until the clock has passed them. It checks the recorded time again after the cut, which covers a clock that steps back in between. Ordering points by the catalog was rejected, since `--as-of` and prunes rely on ids being in order.

**Test.** `TestNoCutIsTakenWhileTheClockIsBehindAnEarlierOne`.
