# A job's time left was wrong by thousands of times

- **Found by** benchmarks: 22 to 13,000 times in `many-shards`, and 7 times in a backup beside clients.
- **Cause.** A restore's estimate is that of its slowest nodes, so one that all but stops for a few seconds makes it huge. In the simulation that gave 629,139 s for 20. Medians also hide a stall at the end: it said 1 s for 8. That these caused the benchmark's errors is inferred; at a twelfth of its size, they did not show.
  A backup goes by up to 30 s of its past, however its pace has changed since.
- **Fix.** An estimate is checked against the whole job's rate: a restore's over as long as the estimate looks ahead, and a backup's over 3 s. If they differ by over three times, the time left is unknown.
- **Rejected.** A third formula. No estimate can know when a stalled node or store will go on.
- **Cost.** A job that one slow zone really holds up shows no time left until the other zones have ended. Errors of under three times remain, as behind a store whose speed changes, and in a dry run.
- **Tests.** `TestTimeLeftIsUnknownRatherThanFarOff`, `TestTimeLeftIsUnknownOnceThePaceHasCollapsed`.
