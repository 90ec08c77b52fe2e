# Leads on repositories, backups and stores

Independent tests had seen each of these once, or only read it in the code.

## Repositories

| Lead | Outcome | Test |
|---|---|---|
| A cluster that was lost before its first point adds a stale one on its return | No longer happens. Its successor's claim is in the [history](../restore/one-history.md), which must admit every root | `TestAClusterThatWasLostBeforeItsFirstPointAddsNoneOnItsReturn` |
| A copy checks ownership only at its start | Reproduced, for prunes too, and [fixed](../bugs/commands-overtaken-by-a-take-over.md) | `TestACopyThatIsOvertakenByATakeOverSetsItsPointAside` |
| It checks nothing if the destination's marker is lost | No longer happens: it makes the marker, and then compares histories. The marker could [get the wrong key](../bugs/lost-marker-gets-another-key.md) | `TestALostMarkerLetsNoForeignCopyIn` |
| A `--take-over` job resumes after its cluster was replaced | It lapses. It could still [oust a clone](../bugs/rehearsal-outlasts-a-take-over.md), which is fixed | `TestALateTakeOverOustsNoCloneOfItsCluster` |
| A listing that ends early makes a prune delete sound points | No longer happens. A prune must see its own object at the end of each listing | `TestAListingThatEndsEarlyCostsNoObject` |
| `inspect --check` skips objects that prunes and copies demand | No longer happens. Those were named only by lines that edits have removed. A prune keeps them, but no command counts their loss as damage | `TestNoCommandDemandsAnObjectThatOnlyARemovedLineNames` |
| The clock steps back between a backup's claim and its cut | [Fixed](../bugs/slow-misdated-point.md) | `TestNoCutIsTakenWhileTheClockIsBehindAnEarlierOne` |
| A copy made during a commit expects only the point before | That is right: the source had no later root either | `TestABackupThatStoresNoRootHidesNoUnfinishedCopy` |

## Backups

| Lead | Outcome |
|---|---|
| A hung write keeps its cut's views | Reproduced and [fixed](../bugs/hung-upload-keeps-views.md) |
| A frozen volume and a drop stall a cut | [Fixed](../bugs/frozen-drop-stalls-a-cut.md) |
| `status` clears while uploads hang | Reproduced and [fixed](../bugs/hung-backup-looks-healthy.md) |
| A long drain starves cuts | Not reproduced. While one of six nodes with 77 shards drained for 11 s, beside writes, a standing backup added all 11 points and a single one took under a second. A drain that `repair limit` stretched to 121 s, beside writes, cost none of 60 points. A move keeps a shard's keys, and its other replicas still pin it |
| One slow node makes points sparse | Only below six of its round trips. At 0.9 s, `--every 1s` gave 10 points a minute, and `--every 15s` all four |

Four of those round trips are the proof of a cut, and each must follow the last: list the writes, pin, hold, and list again. Leaving the node out instead means reading all its shards for every point, which takes far longer at any real size. A node that needs over 2 s to list its writes is treated so.

## Stores

| Lead | Outcome |
|---|---|
| A store that wants the bucket in the host's name is blamed on credentials | Reproduced with a mock. The error now advises `addressing=virtual`. The AWS CLI's `addressing_style` is not a setting of the Go SDK, and the manual says that it is not read |
| A 303 from Google stops reads | Reproduced with a mock. It is now followed once, to the same object at the same endpoint or another of Google's |
| Ignored ranges stop reads | They still do, and the error now says why. Skipping to the offset would read up to 256 MiB for each small file of a bundle, so a restore would crawl unexplained |
| Credentials mix two clocks | Reproduced and [fixed](../bugs/credentials-after-a-clock-jump.md) |

## What no fix can remove

| Case | Why |
|---|---|
| Without the right to list, a missing file pauses a restore | S3 gives one answer for missing and denied. Failing would [call sound backups damaged](../bugs/denial-without-the-right-to-list.md). The command, the job and `status` name the file and both causes, and the other tables finish |
| A damaged file pauses the job while only one of its shard's nodes can read the store | That node's own mount or cache would give the same answers, and believing it [failed sound tables](../bugs/peers-that-cannot-tell.md). The job names the file and the nodes |
| A first backup goes beneath an unmounted share that nothing lists | A bare mount point is an ordinary folder, and the same command must be able to write to one of those. [Every case that leaves a trace](../bugs/backup-to-an-unmounted-share.md) is refused |
| A table that opened early is lost with two disks and its backup | Those are all three of its copies, and three lost disks would do the same. No prune can take the backup, since a table opens early only [under a hold](../bugs/restore-without-a-hold.md). One copy has to be asked for |
| `import` takes a file that was cut between records, or in its last cell | The bytes are those of a sound, shorter file, and ordinary files end without a line end. Compressed files and JSON arrays have an end, and are refused if they lack it |
| Whoever can write to the store can delete encrypted points, or put an older backup in one's place | A store that is put back to an earlier state holds only authentic bytes, and a new cluster has nothing else to go by. Only the store's own retention, or an id or digest kept elsewhere, can prevent or show that. Rotating keys and encrypting disks are features that were never promised |
