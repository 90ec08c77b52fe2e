# A backup or a drain waited behind hundreds of restores

- **Found by** a rerun of the test of 300 restores at once.
- **How it showed.** `backup` took 24 s to open its job, and did so only when the leader changed. `node maintain --end` took a minute. Meanwhile `status` said that nothing was wrong.
- **Cause.** Those commands wait until no restore is between its placement and its written plan. They queued for that lock behind about 240 submitted restores, which were planned at five a second.
- **Fix.** Restores first queue among themselves, so any other command waits for one plan at most.
- **Cost.** None.
- **Test.** `TestAnOperatorsCommandDoesNotWaitForAQueueOfRestores`.
