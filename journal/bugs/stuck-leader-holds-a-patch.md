# A leader's stuck disk kept a rollback's table closed for 30 s

- **Found by** an independent test, which froze one node's file system as a rollback's pause began.
- **How it showed.** The node lost its leads within 4 s, but the table stayed closed for 30 to 37 s, and the job blamed a sound node.
- **Cause.** The node still answered on the network, and the patch's writes waited there for an outcome, for the 30 s that any write gets.
- **Fix.** A patch's write is waited for only while its replica shows itself as leader. It may be repeated at any time, so the holder then sends it to the next.
- **Not changed.** A client's write that is already in that log still waits, since giving it up would turn a short stall into "outcome unknown". A `load` beside the frozen disk failed in that way after 15 s.
- **Cost.** One timer for each batch.
- **Test.** `TestARollbackDoesNotWaitForALeaderWhoseDiskIsStuck`.
