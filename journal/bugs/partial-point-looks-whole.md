# A standing backup's partial point looked whole

- **Found by** an independent test. `job show` and the web page did not mark it while the next point was copied, nor ever after a cancel. When they did, they said that a new table had not been restored.
- **Cause.** The description took the point from the newest one, and what it lacks from the attempt under way.
- **Fix.** The catalog records what each point lacks, from cluster version 7 on. The reason names both causes, since a root does not tell them apart.
- **Cost.** None.
- **Test.** `TestAPartialPointIsShownAsOneWhileTheNextIsCopied`.
