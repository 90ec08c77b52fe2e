# A client found its forgotten connections one at a time

- **Found by** seed 4 of `TestEveryShardServesThroughLastingFaults`, in about one run of ten.
- **How it showed.** After a firewall forgot every connection, the cluster served again within 5 s, but one key was unavailable to one client for over 10 s.
- **Cause.** A connection was tested only when a call on it went unanswered, which takes 2.5 s. A request that tried a second replica, and then the coordinators, paid that for each.
  The clients of `lab chaos` are ten times as busy, and so had tested most of their connections at once.
- **Fix.** When a new direct connection works where an old one was silent, a client tests all its others, at most once in 5 s. A node that is only down does not cause that, so a lost zone costs no extra tests.
- **Left.** Nodes and coordinators still test each connection as they use it.
- **Test.** `TestAClientReplacesAllItsForgottenConnectionsTogether`. Reading from six nodes in turn took 10.7 s, and now takes 4.7 s.
