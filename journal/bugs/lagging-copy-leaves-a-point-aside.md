# A copy that lagged left a point of the history set aside

**Found by** the [seeded test of chains of copies](../testing/chains-of-copies.md), once it drew clusters on copied disks.

**How it showed.** A take-over set a point aside, and a second one went back to its history, from a source that lacked the point. A plain copy from an older repository that had it succeeded, but its time still did not choose it.

**Cause.** The source's points counted again only if the destination was not ahead.

**Fix.** They also do if it is ahead, as far as its history has given none up.

**Cost.** None.

**Test.** `TestACopyThatLagsBringsBackAPointThatWasSetAside`.
