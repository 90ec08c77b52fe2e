# The hold of a dead leader's prune stays (open)

- **Found by** an independent test.
- **How it shows.** A coordinator dies while its standing backup prunes. The prune's notice stays in `holds/` until an operator releases it. It stops no point, prune or take-over, but a copy into that repository waits if it needs an object that the notice names.
- **Why the next leader does not release it.** The notice stands for deletions that may yet take effect, and a copy would store those very names again. A new term proves nothing about them: the former leader may only be paused in mid-sweep, and no store can make a deletion depend on another object. Nor does a restart of the same coordinator, since [a request can outlive its sender](../restore/late-requests.md). `prunes.pml` leaves copies out, so it cannot show a release to be safe.
  Repeating the deletions first does not help, since the danger is a late deletion of an object that has been stored anew.
- **Test.** `TestTheHoldOfADeadLeadersPruneGoesByItself` is marked.
