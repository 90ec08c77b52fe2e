# Two paused readers made gets of one byte unavailable

- **Found by** an independent test of the clients.
- **How it showed.** Two clients with gets of 16 MiB in flight were paused. For 48 s, a get of one byte failed as unavailable, in their table and in any that the node had not yet read.
- **Cause.** A read set aside as many bytes to send as its table's recent replies had taken, and a table that had not been read got the node's recent size. The paused clients held all such bytes. A refused read never corrected the guess.
- **Fix.** A guess takes only what the node's own work gives back, and the connection's own share. The bytes that other clients can hold are taken for a size that is known.
- **Cost.** While those bytes are used up, a large read is fetched twice: once to learn its size, and once when there is room.
- **Why no test had shown it.** The stand-in for the node took no room for small values, as the node does. It now does.
- **Test.** `TestRepliesCountUntilTheyHaveLeft`. It used to demand that a refused large read is never fetched, which no node can tell from a small read of the same table; it now allows one fetch, and demands the small reads.
