# `--as-of` gave a replaced cluster's point

- **Found by** independent tests, in four ways.
- **How it showed.** A new cluster served while the old one added a point, and then took the repository over. `--as-of --replace` for that time overwrote its writes with the old cluster's data if it had rolled a range back, had tables from before an upgrade, had also restored from another repository, or ran on copied disks.
- **Cause.** A take-over worked out since when its cluster had served, from tables' dates and remembered jobs. Each could be absent or overwritten, and then it recorded no overlap. A cluster on copied disks has the original's dates.
- **Fix.** A time chooses a point only within the present owner's tenure. The reader decides that from the terms, so existing histories are cured. For the sixth release, a take-over records an overlap over all earlier time. The inference is deleted.
- **Cost.** Any time before a take-over or a `recover --shard` needs `--point`, which the refusal names.
- **Tests.** `TestNoTimeGivesThePointOfAClusterThatHadBeenReplaced`, `TestNoTimeChoosesAPointFromBeforeAClonesTakeOver`, `TestATakeOverRefusesTheTimesOfAllEarlierOwners`, `TestNoChainOfCopiesGivesAWrongPoint`.
