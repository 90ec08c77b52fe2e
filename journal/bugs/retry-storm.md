# Retries kept an outage going after its cause had gone

- **Found by** `busy` on too few cores, where 92,000 requests failed, and [a starved `dense/slow`](../restore/late-logs.md). Neither was traced. A smaller trial then showed the fault.
- **Trial.** One Go client on two cores called four one-shard tables at a fixed rate, whether or not earlier calls had ended. Two of the three nodes were paused for 8 s. Each cell is one run on a busy machine.

  | Calls a second, and the client's usual CPU | Before | At most 256 retries at once | And a failed one keeps its slot for 200 ms |
  |---|---|---|---|
  | 2,000; 0.3 cores | Caught up 4 s after the pause | | |
  | 4,000; 0.45 | **Still failing after 46 s**, with 145,000 errors | Caught up after 10 s; 2,300 errors | After 8 s; 2,000 |
  | 6,000; 0.6 | **The same**, with 224,000 | Catching up from 16 s on; 77,000 by 22 s | From 12 s on; 39,000 by 16 s |

  About 2,000 and 3,000 of the errors are writes that were sent to the paused nodes.
- **Cause.** Calls pile up for their 15 s, and each tried every replica four times a second and the catalog once. Tens of thousands of goroutines starved the client's own connections, so it took every node for silent.
- **Fix.** After its second round, a call needs one of 256 slots. So a client makes at most 1,280 failing retries a second, and those that succeed are not slowed.
  Shards take turns at the slots, or one stuck shard's calls would hold up all others.
- **Test.** `TestRetriesAtOneShardAreBoundedAndHoldUpNoOthers` in `internal/transport/route`.
- **Cost.** With thousands of calls failing, one may wait seconds for its retry although its shard is back. First tries were not limited, and they were most of the client's work at 6,000 calls a second.
- **What remained.** A client with little CPU to spare can still fail to recover. With other work on its cores, one run at 4,000 calls a second caught up after 10 s, and another had not after 18 s.
  At 6,000, which that client could hardly sustain before the pause, it was still failing after 30 s.
- **Two later attempts,** neither kept. One core made 8,000 calls a second, which took 70 to 80% of it, on a busy machine. Each row is two runs, judged about 26 s after a pause of 8 s. At 5,000 a second, the unchanged client recovered in 13 s.

  | Change | Recovered | Errors |
  |---|---|---|
  | None | Neither run | 100,000; 106,000 |
  | New calls to a shard that is known to be down get no free rounds | One | 51,000; 35,000 |
  | And they fail at once if 20,000 calls are waiting | One | 119,000; 65,000 |

  About 25,000 calls pile up before any shard is known to be down, so only a bound on all calls in flight was left. [That fixed it](first-tries-starve-a-client.md).
