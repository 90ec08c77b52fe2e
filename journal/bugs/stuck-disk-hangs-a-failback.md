# A stuck disk kept a failback's promotion from ending

**Found by** an independent test.

**How it showed.** With one node's file system frozen, `job promote` of a failback never ended and gave no reason, while the other
cluster stayed frozen. `unfreeze` waited for 15 s and failed. A dead node delayed neither.

**Cause.** `View.Unaware` listed every node with a session that had not stored the count of freezes. A node with a stuck disk keeps its session.

**Fix.** It asks the node's verdict, with the new duty `ToStoreFreezes`. A promotion also waits for at most 5 s: a node acts on the count
as soon as it hears of it, and one that has not heard has clients try again. A backup's `askNodes` had the same mistake. It now ends
its call to a node that counts as away after half a second.

**Cost.** None.

**Tests.** `test/whole/unfreeze_stuck_test.go`.
