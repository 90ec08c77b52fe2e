# A rebuilt catalog opened half of a group that was never reported (partly open)

- **Found by** an independent test of [the record that reports tables](job-counts-a-table-not-yet-stored.md). It is older than that.
- **How it showed.** One shard's nodes were paused when a group was published, everything died, and the catalog was rebuilt from a coordinator that missed the restore. One table came back as `recovered-ID`, and the other was deleted.
- **Cause.** Each shard stored its publishing by itself, and disks did not know the group.
- **Fix** (`coordinator/catalog/unknown.go`, `node/unknown.go`). A replica that hears of its group's publishing stores the ids of all the group's shards, in the write that takes its mark away.
  A rebuilt catalog keeps the ids that it is told, and takes a copy of any of them as published, whenever that comes. While a known node is away, no unpublished part of a group is deleted. No shard of a group is absorbed before its report, as the ids would go with it.

| Rejected on paper | Why |
|---|---|
| Store the group's range of tables | [A load that was given up](abandoned-load-adopted.md) has the same keys, and would be served in place of the real shard |
| Delete the half that has heard | The group may have been reported and written to, with the other shard's newer copies out of sight |
| Never delete an unpublished part of a group | Nothing would free the space of a restore that the catalog does not know |

- **Cost.** Optional fields in a shard's record, the catalog's header and the inventory, and one more kind of key in a node's log database. A later replica of such a shard makes one more synced write.
  After a rebuild, unfinished groups hold their space until every known node has started or been given up. Groups that an earlier release published are as before.
- **Still open.** If only nodes that the survivor never knew had heard, and they start after all the others, the rest of the group is gone by then. The catalog cannot wait for a node that it has never heard of.
  By reading, a group can also still come back in part if over 30 separate stretches of it were loaded again, as a record carries at most 64 runs of ids.
- **Tests.** `TestAnUnknownGroupComesBackWholeOrNotAtAll`, `TestNoShardOfAGroupIsAbsorbedBeforeItsReport` and `TestACopySaysWhatItsGroupWasPublishedWithAfterAPowerCut`. The first had given the catalog two copies with nothing to link them; it now takes them from a real publishing, in each order of arrival.
  On real processes, a script that is not kept lost a table before the fix, and found both with the backup's checksums after it, whichever nodes started first.
  `TestAGroupIsWholeThoughOnlyNodesThatTheSurvivorNeverKnewHeardOfItsPublishing` is expected to fail.
