# `up` waited for ever with revoked credentials

**Found by** an independent test of credentials.

**How it showed.** It printed the refusal and went on waiting.

**Cause.** It took every failure to list the nodes for a missing leader.

**Fix.** A denial ends it.

**Cost.** None.

**Tests.** `TestUpEndsIfItsOwnOperatorIsRevoked`.
