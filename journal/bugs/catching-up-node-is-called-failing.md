# A sound node that caught up was called failing

- **Found by** an independent test, which restarted one of three nodes after 12 s of bulk writes. A run on 150 machines had shown "it does not take over as leader" for a sound node.
- **How it showed.** For 10 to 20 s, `status` said "copies to it do not arrive", and offered to remove the node.
- **Cause.** Only a load's progress earned a node time. A copy was allowed the time for its record's size, which says nothing of the log to replay, and other orders were allowed nothing for the copies beside them.
- **Fix.** A node reports the bytes that it has received to catch up: snapshots, and entries that were committed without it. They earn time for all its orders, at the rate that loads get. They earn none while one of its copies keeps failing or is outrun.
- **Cost.** One more number in each report. A node that stays behind, but takes in 1 MB/s or more, is only named as behind until its leader reports the copy as outrun. A node of an earlier release is judged as before. The run on 150 machines was not repeated.
- **Tests.** `TestANodeThatCatchesUpIsFailingOnlyIfThatGetsNowhere` in `health`, and `TestAHostCountsTheEntriesThatItCatchesUpOn` in `replication`.
