# A client replaced its forgotten connections one at a time

- **Found by** seed 4 of `TestEveryShardServesThroughLastingFaults`, in about half of its runs.
- **How it showed.** After a firewall forgot every connection, the cluster served again within 5 s, but one key was unavailable to a client for over 10 s.
- **Cause.** A coordinator had been paused until 2 s before. Three handshakes had waited for it, for 2.5 to 15 s, and made the median of the last five. The pool took that for overload, and began one repair every 2 s.
- **Fix.** The delay follows the last handshake if that was quicker than the median.
- **A wrong guess, and a second fault.** A connection was tested only when a call on it went unanswered, so a client that read from six nodes in turn took 10.7 s. Now, when a new direct connection works where an old one was silent,
  a client tests all its others, at most once in 5 s, and takes 4.7 s. Seed 4 still failed. Nodes and coordinators still test each connection as they use it.
- **Tests.** `TestOneQuickHandshakeEndsTheDelayOfRepairs` and `TestAClientReplacesAllItsForgottenConnectionsTogether`.
