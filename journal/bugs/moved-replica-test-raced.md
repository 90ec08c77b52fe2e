# `TestReplicasMove` failed now and then

- **Found by** a developer who ran the node's tests many times.
- **How it showed.** The node that a replica had left answered `NOT_LEADER` where the test wanted `WRONG_NODE`.
- **Cause.** The test was wrong. Its catalog sends each node its orders every 10 ms, and it asked that node without waiting for them. Until they arrive the node has a replica that does not lead, and says so.
- **Fix.** The test asks again while the answer is `NOT_LEADER`. Any other answer but `WRONG_NODE`, a value included, still fails it at once.
- **Wrong guess.** That a recent commit had caused it. It failed 6 of about 440 runs before the suspected commits, and none of as many after them.
