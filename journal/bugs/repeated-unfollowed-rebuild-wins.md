# A rebuild that was repeated without nodes replaced one that was at work

- **Found by** an independent test of [the fix for rival rebuilds](unfollowed-rebuild-beats-a-working-one.md).
- **How it showed.** `recover --catalog` was run on two coordinators, and the first was used. The second was started where no node reached it, stopped, and rebuilt again. When it returned its catalog took over, and a `get` gave an overwritten value.
- **Cause.** A rebuild names the roster that it displaced, and wins over any rival that is older than that one. The repeat named its own earlier rebuild, whose gen was the time of that command. So it seemed to have been made from a later copy than the working group's.
- **Fix** (`lastUsed` in `internal/coordinator/raftgroup/rivals.go`). A rebuild that no node has followed passes on the roster that it displaced, so a rebuild always names the last roster that nodes may have used.
- **Cost.** A survivor that missed the mark of its own rebuild admits no node for 10 s if another coordinator that has the mark answers without a leader.
- **Test.** `TestARebuildThatIsRepeatedAfterItRanWithoutNodesStillGivesWay`.
