# One large batch got a node's other deletes refused

- **Found by** reading the code.
- **How it showed.** On a disk of 100 MB, 1 MB of deleted keys got every other delete refused for 9 s.
- **Cause.** A batch is admitted whole, and paid for afterwards, at the pace that all deletes share.
- **Fix.** Large batches have a pace of their own. Making them pay beforehand would let them time out for ever on small disks.
- **Cost.** Deletes may take two thousandths of a disk a second, where they took one. A full disk keeps fifty free.
- **Tests.** `TestALargeBatchOfDeletesHoldsUpOnlyLargeOnes`.
