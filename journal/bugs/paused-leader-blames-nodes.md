# A leader that had been paused called live nodes away

- **Found by** stopping processes in turn, in search of [another false cause](stall-hid-denial.md).
- **How it showed.** Every process was stopped for 7 s. In two of three tries, a restore that waited for a denying store then said "too few nodes" for a moment.
- **Cause.** One timer of 4 s ended a silent node's session. After the leader's own pause, it fired before the node's waiting reports were read.
- **Fix.** The leader counts four steps of a second, and a pause of any length is one step. Four such pauses then showed nothing.
- **Cost.** A starved leader notices a dead node a little later.
- **Test.** `TestALeadersOwnPauseDoesNotEndASession` in `coordinator` checks the counting. No test stops a real leader for this.
