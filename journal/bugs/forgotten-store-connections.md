# A backup found its forgotten connections to the store one at a time

- **Found by** seed 100025 of `TestPromisesHoldUnderFaults`, in two of eight runs.
- **How it showed.** After the network had forgotten every connection, a standing backup stored one bundle a minute, and had no point two minutes after the last fault. Nothing was lost.
- **Cause.** A retry dials a new connection, but each later upload took another dead one from the pool. Each stall also doubles the timeout that a node's uploads share.
  The pool was emptied only when one of several addresses fell silent, and the simulation's store has one. The seed's logs do not name connections, so the match is by symptom: eight uploads took 124 s in the unit test.
- **Fix.** A request that stalls before its answer closes the store's idle connections.
- **Wrong guess.** That the link's governor had stuck at its least rate, which would give about the same speed.
- **Cost.** New handshakes after a stall, which has already taken 6 s or more.
- **Test.** `TestUploadsDoNotFindForgottenConnectionsOneAtATime`.
