# A backup waited for ever for a dead node, though another had its piece

**Seen:** in the whole-system simulation, a backup under a rate limit stayed paused for over two minutes after one node was lost for good.

**Cause:** a piece left a silent node only by the rule that moves work to whoever would finish sooner. A node whose last measured speed is zero takes nothing by that rule,
and is never measured again. The cut was not given up either, since that node had the piece and had not failed. A unit test shows this hang. That it was the simulation's is inferred, as the logs have no speeds.

**Fix:** a node that has been silent for as long as a cut waits owns no piece, so any holder may take it.
