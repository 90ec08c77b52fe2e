# A node served a revoked client on the word of a process that knew no more

- **Found by** an independent test of [an earlier fix](gaps-in-the-revocation-fixes.md).
- **How it showed.** A node and a coordinator restarted on empty or old disks during a short partition, or a node and all coordinators lost their disks. A revoked client's calls waited at that node, and read and wrote once the outage ended.
- **Cause.** Any answer to the node's question for revocations let it serve keys, even that of a blank coordinator. So did a blank catalog's orders. Calls that had been let in were not checked again.
- **Fix.** Keys wait for the orders of a founded catalog, or for records lent by a running member, which has had the list in its own run. The caller is checked after that wait.
- **Rejected.** Checking again before each forward. A look-up can succeed before the orders with the list arrive.
- **Cost.** A node that has neither forwards nothing. Its callers get `unavailable` after 3 s.
- **Test.** `TestANodeThatCannotKnowWhoIsRevokedServesNoKeys`.
