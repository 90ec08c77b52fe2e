# A drop waited for one leader with no free byte

- **Found by** an independent test of clients and disks.
- **How it showed.** Two disks were at 96%, and another program kept the leader's at 100%. `table drop` did not end, although the other two could have committed it.
- **Cause.** A leader proposes no order that it has no room to carry out, since reads would wait behind it. So it wrote nothing, never counted as stalled, and was never replaced. Nor does a full leader hand over when all three are full.
- **Fix** (`takesNoWrites` in `internal/node/disk.go`). For 10 s after it has put an order off, the node counts as stalled, as it would after any write. The others then elect a leader if they can, and otherwise it goes on serving reads.
- **Cost.** If the others have no room either, reads can pause for some seconds while their election stalls. Puts can resume up to 10 s after space is freed.
- **A worse case, found by an independent test of the fix.** With two disks at 100%, the third member may now take the lead and commit a drop that the others cannot apply. If it then crashes, the shard serves no reads until there is room.
  That [known issue](../../README.md#known-issues) could already arise if the third led from the start. The fix was kept, since it takes two more faults than the wait that it ends. A leader would have to know its members' free bytes to avoid it.
- **Test.** `TestALeaderWithNoRoomForADropMakesWayForAFullMemberThatHasSome`.
