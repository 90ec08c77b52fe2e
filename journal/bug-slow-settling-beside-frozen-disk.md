# A restore beside a frozen disk can take over a minute to end (open)

- **Found by** CI: `TestTrials/frozen_disk` failed in one full run of three, with nothing but the other tests on the machine.
- **How it shows.** All 12 tables were open after about 9 s. The disk counted as frozen after 23 s. For the last 33 s of the trial's minute the job moved, merged and split shards of about 1 MB, and it was still making progress.
- **Cause**, from the trial's timeline alone. The job waits for each small shard to move to its partner's nodes and merge, a few at a time, and three merged shards were then split again. Why so many were small is not known.
- **A fix that failed.** Running fewer clusters at once, on the guess that the trial [only lacked CPU](bug-restore-waits-for-routine-measurements.md). Nothing in the product has been tried.
- **Test.** `TestTrials/frozen_disk` is unchanged, and marked as expected to fail. While it is, a wrong answer in that trial would not fail CI either; `LONGSHORE_SHOW_KNOWN_BUGS=1` runs it for real.
