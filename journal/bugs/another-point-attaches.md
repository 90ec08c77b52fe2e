# A restore attached to another point's job

- **Found by** an independent test of the operator's tools. With the repository lost, `restore --point GOOD` followed the job that was restoring a later point from a mirror, and exited with 0.
- **Cause.** A missing backup counted as proof that no other had taken its place. That shows only that the URL means what it did, and not that the command chooses the same point.
- **Fix.** It counts only for a command that repeats the job's choice, or names its point.
- **Test.** `TestWithTheRepositoryLostARepeatMustMeanTheJobsPoint`.
- **Cost.** Another `--as-of` is refused then, even if it would have chosen the same point.
