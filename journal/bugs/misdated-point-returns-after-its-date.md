# A deleted misdated point came back once its date had passed

**Found by** the author of [histories](../restore/one-history.md), by reading.

**How it showed.** A copy that had lagged ever since still had the point. As a mirror it supplied that point's old data for `--as-of`, and a copy from it made the point an ordinary one again.

**Cause.** A point that was not listed counted as given up only while it was dated after the newest.

**Fix.** The terms since the lagging copy's last show which of its points were given up. A copy still brings such a point, since it may be the only one with that data, and sets it aside.

**Tests.** `TestAMisdatedPointIsSetAsideInACopyThatComesAfterItsDate`, `TestAMirrorGivesNoPointThatWasGivenUpBeforeItsDate`.
