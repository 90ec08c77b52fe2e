# Replicas that a recovery had given up were exported as a whole table

- **Found by** reading, and then shown on real processes.
- **How it showed.** After `recover --shard`, `export --from-disk` of the two lost nodes' folders and the coordinators' printed an overwritten value, with status 0.
- **Cause.** The two logs named each other as a majority. A recovery is the one change of members that their logs do not record.
- **Fix** (`internal/node/fromdisk/majority.go`). A copy is not current if another replica has carried out a later order, or the latest catalog in the folders has let its replica go.
- **Limit.** Given only those two folders, nothing can tell: their bytes are the same whether or not the recovery happened. The same goes for old snapshots of any majority.
  Demanding all three members would not help, since a recovery can use a former member's copy, and it would refuse the export after one lost disk.
  So the command now claims only what the folders prove: its listing and its export say that a whole table has every write up to the time when those nodes stopped, and name both cases.
- **Tests.** `TestReplicasThatARecoveryLeftBehindAreNoMajority` in `test/e2e`, and `TestACopyIsCurrentOnlyIfNoWriteCanBeElsewhere`.
- **Also, by reading.** A recovery from a kept copy begins again at a low term, so with `--allow-partial` a left-behind folder won over one present member. A copy that lacks a later order now comes last: `TestARecoveredCopyComesBeforeOneThatWasLeftBehindInAHigherTerm`.
- **Cost.** None.
