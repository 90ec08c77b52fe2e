# A backup waited for one slow node

**Found by** an independent test of the operator's tools.

**How it showed.** One of six nodes had a path of 100 kB/s to the store. With `--rate-limit 100MB/s` the others never took its shards, and the job said that it was "held to the job's rate limit".

**Cause.** Any limit forbade replacing a copy under way, since under a limit a slow copy may be only obeying it.

**Fix.** Each copy counts what its share of the limit has allowed it. One that has written less than half of that may be replaced, and only a job with a copy that keeps up says that it is held to the limit.

**A second cause.** That alone passed two runs of six, and the run with no limit also took over 15 s in three of six. A piece could be started again only once. That
one move can go to the slow node while its speed is still unknown, which we inferred and did not trace. A piece may now move on to any holder that it has not been taken from, and nine runs of nine took 3 to 5 s.

**Tests.** `TestARateLimitKeepsASlowCopyOnlyIfItSetsItsPace` and `TestAPieceThatMovedToASlowerNodeMovesOn`.

**Cost.** A piece can be started again twice instead of once. The simulated times of `TestBoardKeepsEveryLinkBusy` are unchanged.
