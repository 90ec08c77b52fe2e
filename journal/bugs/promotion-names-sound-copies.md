# One slow copy made a promotion name all three

- **Found by** an independent test, by reading.
- **How it showed.** The summary warned of every node of a shard, though two had the point.
- **Cause.** A leader waits 30 s for a replica to reach a mark, and the promotion waits 5 s for the leader. So it got no answer at all.
- **Fix.** A leader commits the mark after half of its caller's time at the latest, and answers just before the end, with an error for each replica that has not.
- **Cost.** None. Shards that the promotion has no time left to ask are still named with all their nodes.
- **Test.** `TestAPromotionNamesOnlyTheCopyThatHangs`.
