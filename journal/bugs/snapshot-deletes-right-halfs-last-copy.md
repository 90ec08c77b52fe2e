# A node that missed a split deleted the right half's last copy

**Found by** an independent test of recovery, and by reading. Earlier releases have it too.

**How it showed.** A node missed a split, and the right half lost its two other disks. The node returned, and the right half's keys went with no step by the
operator, if the left half filled it by a snapshot or had been dropped, moved away or merged away. `status` then said that no whole copy was left.

**Cause.** The node held the right half's keys only inside its replica of the left. Three paths deleted them with that replica, without asking who counted on
them: installing a narrower snapshot, deleting a replica that no record names, and evicting one that a neighbour had absorbed.

**Fix.** One rule: a node never deletes keys that a record counts on it to have. All three paths leave them as a *remnant*, which has data and no log, and is stored in the
same write that removes the log. The half's replica starts empty beside it and votes as before. The remnant goes when that replica's snapshot has arrived or
its record lets go of the node, and `recover --shard` turns it back into a replica.

The data alone was not enough. It is synced only every few seconds, and a replica whose record has gone never replays its log. So a remnant also stores the last
write to each key in the unrecorded part of the log. Those are applied only at a recovery, as some may never have been committed.

After `recover --catalog` the unsplit replica was kept whole for the survey, so the half still had no copy that it could use. It now becomes a remnant as soon as a record shows that it is out of date.

| Rejected | Why |
|---|---|
| Refuse the snapshot, or keep the whole replica until the half is filled | The node could vote in neither half, which a shard with one lost disk needs |
| Store the remnant while the snapshot is staged | The replica may still apply the split and then be deleted. A crash would leave a record of keys that are gone |
| Apply the rest of the log to the data first | After a crash at that point the replica would go on with writes that its group never committed |

**Cost.** The keys take up their space until the half's snapshot has arrived, so for a moment twice. Data folder format 3 has two more kinds of key in its log database.

**Still so.** A broken replica leaves no remnant, and [is saved instead](broken-replica-erased-with-a-half.md). See also bug-remnant-lacks-writes-after-a-merge.md.

**Tests.** `internal/node/remnants_test.go`, and `TestALastCopyOutlivesTheOtherHalfOfItsSplit` on real processes.
