# `--keep-within 6m` kept six minutes

**Found by** a review of the commands.

**How it showed.** By reading: other backup tools take that for six months.

**Cause.** It was read as a Go duration.

**Fix.** Minutes alone are refused.

**Cost.** Write `0h6m`.

**Tests.** `TestMinutesAloneAreNoRetention`.
