# First tries kept a starved client from recovering

- **Found by** the trial of [the bound on retries](retry-storm.md), which also lists two failed fixes.
- **How it showed.** A Go client on one core called four shards at a fixed rate, and two of three nodes were paused for 8 s. Half a minute later, it served under a quarter of its calls, with over 100,000 goroutines.
- **Cause.** Every new call went to the network at once. Tens of thousands were runnable together, so answers and health checks came late, sound nodes were taken for silent, and the work was done again.
  The failed fixes acted only once a shard was known to be down, and by then the pile was there.
- **Fix.** At most 1,024 first tries run at once, or 32 for each of 64 lanes of shards. The rest take turns with the retries, as do new calls to a shard that is known to be down.
  A call whose turn comes just before its deadline is not sent. The three were measured only together.
- **Trial.** Each figure is one run, 28 s after the pause, on a machine with a load average of 55 to 120 on 32 cores.

  | Calls a second, and the client's usual CPU | | Served a second, in the last 6 s | Errors |
  |---|---|---|---|
  | 6,500; 0.6 cores | Before | 1,100; 5 | 108,000; 104,000 |
  | | After | 7,900; 6,500; 7,600 | 24,000; 11,000; 30,000 |
  | 8,000; 0.77 | Before | 150 | 140,000 |
  | | After | 6,600; 5,300; 8,300; 7,300 | 54,000; 59,000; 34,000; 78,000 |

  At 6,500, errors ended 16 to 22 s after the pause. At 8,000, the busy machine mostly gave the client less of a core than that rate needs, so it served what it could and refused the rest.
  Errors in the pause's first seconds, which are writes of unknown outcome, fell from 3,000 or more to about 800. The runs are of three drafts, which differ in where they note that a shard is down, and in when a late call ends.
- **A wrong turn.** The first draft marked a shard as down for all calls. Reads of a shard that only refused writes would have queued behind those, so reads and writes are marked apart, and a busy node marks nothing.
- **Cost.** One client has at most about 1,300 calls in flight at one shard, and 3,300 in all, unless they take over 200 ms.
- **Tests.** `TestFirstTriesAreBoundedAndOneShardsHoldUpNoOthers`, `TestNewCallsToAShardThatIsDownTakeTurns`, `TestACallWhoseTurnComesTooLateIsNotSent` and `TestReadsDoNotWaitBehindAShardsFailingWrites` in `internal/transport/route`.
