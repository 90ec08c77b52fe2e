# A promotion reported a recovered shard's old pairs as its point

In an independent test, one node of a standby missed a point, and the other two then lost their disks. `job promote` opened the tables, and advised `recover --shard`. After that it succeeded, with the old values.

A recovery makes a standby compare its tables, but only while they are hidden. The promotion looked whether its shards serve only after it had opened them.

It now looks first, ahead of the take-over too. The first fix left `--now` out, and the same test broke that too. Only with `--force` do the tables open regardless. A recovery before the job's end then puts a warning in the summary, in place of the sums (`TestAPromotionMakesUpForARecoveryOrSaysThatItCouldNot`).

The same test found that the id of an earlier promotion still answered with success, while a later standby had hidden its tables. That is now refused.

A rollback in place had the same fault. It waited for an absent replica, the shard was recovered from that one, and the three new copies agreed on the old values. Such a job now ends as cancelled, and says why (`TestARollbackThatARecoveryHasUndoneDoesNotSucceed`).
