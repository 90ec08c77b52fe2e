# A burst of large writes took more memory the busier the machine was

- **Found by** `TestABurstOfLargeWritesStaysNearTheBudget`, which once measured 528 MiB of its 512.
- **Cause.** Heap profiles showed three things. The budget stops counting a write when it is answered, but both databases keep it until they have flushed it, so slow flushes let answered writes queue.
  Pebble's `NewBatchWithSize` drops its buffer at the first write if the next power of two is larger, so a value of 16 MiB took 48. And the heap could always hold 64 MiB of garbage.
- **Fix.** A value of over 4 MiB waits up to 2 s for the leader's running flushes. Batches really have the exact size. The least garbage is 32 MiB.

| Leader's peak, on a busy machine | MiB | Runs |
|---|---|---|
| Before | 417 to 461 | 8 |
| Exact batches | 409 to 471 | 8 |
| Exact batches, and waiting for flushes | 383 to 466 | 10 |
| Exact batches, and less garbage | Up to 417 | 12 |
| All three | Up to 385 | 12 |

- **Wrong guess.** That the doubled batches explained it. Alone, their gain was lost in the noise.
- **Rejected.** A lower threshold for Pebble's write stalls, which small writes would pay for. Flushing after each large write, which never ends on a full disk.
- **Cost.** Such writes can wait 2 s more. A heap of buffers is collected up to twice as often. Followers do not wait.
- **Tests.** That one, `TestTheLargestValueDoesNotDoubleItsBatch` and `TestAwaitFlushesWaitsForASlowFlush` in `engine`.
