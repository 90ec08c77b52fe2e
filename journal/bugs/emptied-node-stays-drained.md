# A drained node stayed drained on an empty folder

- **Found by** an independent test.
- **How it showed.** After the manual's steps to free kept copies, the node held nothing for good. `status` said that nothing was wrong, although a cluster of six had lost its witnesses.
- **Cause.** A new disk inherited the name's state, unless that had been removed.
- **Fix.** From cluster version 7, a node that holds no shards is active once it starts on another disk. A drain that still has shards to move goes on, so that its command stays true. `status` notes every drained node, with both ways on.
- **Not chosen.** Counting the former disk as removed. It may only be unmounted, and may keep a last copy.
- **Cost.** A drained node that is left for two hours raises the alert for lasting notes. If a node is emptied while `node remove` still waits for its witnesses, the command fails and says that the node is active. At first it said "removed".
- **Tests.** `TestADrainedNodeThatIsEmptiedTakesPartAgain`, `TestANodeThatIsEmptiedDuringItsRemovalIsNotCalledRemoved`.
