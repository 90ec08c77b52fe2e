# A node crashed when three disks filled at the same moment

- **Found by** repeated runs of CI: `TestARestoreCountsOnSpaceThatIsComingBack` failed once, with "index out of range [-1]" in `preferredWithRoom`.
- **Cause.** A full leader saw that a majority had room, and then looked for a member with room, sure to find one. Other goroutines set the peers' flags, and had set them in between.
- **Fix.** If it finds none, it keeps the lead. No other index in the package rests on an earlier reading of such a flag.
- **Cost.** None. The crash lost no data.
- **Test.** `TestAFullLeaderChoosesASuccessorWhileTheOthersFillUp`. The test that failed is unchanged.
