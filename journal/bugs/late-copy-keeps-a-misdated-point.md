# A deleted misdated point stayed in a copy that came after its date

**Found by** an independent test of recovery points.

**How it showed.** `--as-of` took it from the copy, and lacked a write that the rightful point had.

**Cause.** The history knew a point as given up only while its id was above the newest.

**Fix.** Giving a point up begins a term, which records the last point that stands. A copy sets aside what its destination has beyond that.

**Test.** `TestAMisdatedPointIsSetAsideInACopyThatComesAfterItsDate`.
