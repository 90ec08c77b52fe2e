# Coordinators and their clones deposed each other for ever

- **Found by** an independent test of the catalog.
- **How it showed.** Clones of all three coordinators reached the nodes, but not the originals. Each set took the lead once or twice a second. With a node down no change completed, and `status` named nothing.
- **Cause.** Such duels were prevented by the id of the Raft group, which clones share.
- **Fix.** A leader's heartbeats name its run. A keeper tells a candidate which leader it has heard from in the last 1.5 s, and the candidate waits if that is no run of its own group. Safety does not depend on that time, and nothing is stored.
- **Cost.** A coordinator that restarts within 1.5 s of leading, and is elected again, waits out the rest of that time.
- **Test.** `TestClonesLeaveALeaderThatIsAtWorkAlone`.
