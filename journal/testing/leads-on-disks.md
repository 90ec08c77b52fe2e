# Leads on disks, fences, rescue and nodes

Independent tests left these leads, each seen once or only read. A review of the documented limits added the second table.

| Lead | Outcome |
|---|---|
| A folder with `packs/` but neither database passes for new | No longer so. Its packs are set aside: `TestAnEmptiedDiskTakesOverItsPackFolder` |
| A new folder without `packs/` calls its data damaged | [Fixed](../bugs/new-root-without-packs.md) |
| A catalog that `--force` began empty approves deleting set-aside data | It cannot, as it has another lineage: `TestWhatWasSetAsideGoesOnlyOnceItsOwnCatalogServesEveryShard` |
| Snapshots staggered across a split or merge | They erased data. [Fixed](../bugs/whole-group-misses-an-order.md) |
| Coordinators under shifted names, and nodes whose addresses all change | `TestRandomMixUpsLoseNothing` draws both, and checks that nothing is lost. It swaps addresses, and gives no new ones |
| A shard that serves stays exempt from fences after a waived drop | [Fixed earlier](../bugs/fence-waived-without-proof.md): a waiver is proven at each use |
| A cancel in mid-replace leaves a table renaming | [Fixed earlier](../bugs/cancel-leaves-a-table-closed.md) |
| `export --from-disk` omits writes after a freeze that is only logged | [Fixed earlier](../bugs/export-from-disk-lacks-writes.md): the table is then partial |
| It lists staged tables as extra ones | By reading, it lists them as partial if a folder has the catalog, and otherwise only by id |
| It calls two left-behind folders whole | [Nothing in them can show it](../bugs/left-behind-replicas-pass-as-a-majority.md) |
| `recover --shard all` exits with 0 while shards stay lost | [Fixed earlier](../bugs/recover-all-leaves-some.md) |
| It ranks a kept copy by its first part, or changes its choice during the prompt | [Fixed](../bugs/gaps-in-recovering-kept-copies.md) |
| A later kept copy of part of a merged shard is deleted | It is still not used, but [is saved](../cluster/unused-copies.md) |
| A rolled-back member overstates its log | [Fixed earlier](../bugs/recovery-passes-over-a-later-copy.md) |
| A read of a deleted pack is logged as corruption | [Fixed](../bugs/freed-pack-logged-as-corruption.md) |
| Conditions hash large values in the Raft round | [Fixed earlier](../bugs/conditions-hash-in-the-raft-round.md) |
| A damaged footer brings back the search for a flipped bit | Reproduced, at 2 s for a block of 150 kB, and fixed: `TestRotInALargeValueAndInTheFooterIsFoundWithoutASearch` |
| Links to removed nodes keep their goroutines | True, and left so. Each address that a process has used keeps an idle gRPC channel until it restarts: three parked goroutines and 21 kB, measured over 100 addresses |

No new faults were aimed at called-off merges, installs of snapshots, or the truncation of keepers' logs.

| Limit | Outcome |
|---|---|
| `recover --shard` and `recover --catalog --force` can lose acknowledged changes | Unavoidable. A change is acknowledged once a majority has it, so if that majority's disks are gone, no disk may have it. Both commands say so first |
| A node that has stored a write from a refused node is refused too | Needed. That write may depend on a change that the recovered catalog lacks, and admitting the node would mix two histories. It keeps its data for `export --from-disk` |
| A node with a bad sector waits for any shard that is down | [Narrowed](../bugs/bad-sector-at-start-up.md) to shards that its disk could help |
| A rename on full disks hides its table, and a down shard holds up its group's change-over | [The first is fixed, and atomicity needs the second](../bugs/rename-on-full-disks-hides-table.md) |
| A hidden table waits for the snapshot that replaces a dead late member | Needed. With two voters, one more fault would stop a table that had just been reported, which P1 rules out |
| One thawed table among a million archived ones takes over an hour to find | Left so. Without the right to list, finding it takes a request for each table, and the leader paces those so as not to flood a store that refuses everything. `job first` names the table, and then takes seconds |
| A log that was kept for an absent member stays | [Fixed](../bugs/log-kept-for-a-stopped-member.md) |
| Killed uploads leave objects in the store | A killed process deletes nothing, and others may delete only on proof that no root names the objects. A backup's job, the next import that succeeds, or a prune does that |
| The background check reads the system's cache, and compares no replicas | [The first is fixed](../bugs/check-reads-the-page-cache.md); `verify` does the second |
