# Reports that misled

- **Found by** independent tests of operators' work. None lost data, but each could lead an operator to a wrong step. They are of four kinds.

| How it showed | Rule | Test |
|---|---|---|
| A backup of one table renewed the alert for the whole cluster, and its report said "1 of 1". `inspect --check --tables` claimed "every data file". A cluster with no backup raised no alert, and a long backup looked as new as its end | A report about some tables says what it left out. Only a backup of every table protects the cluster, as of its backup point | `TestSomeTablesNeverPassForAll` |
| With another authority's certificate, `table wait` blamed the coordinators. With an expired one, `restore` waited for ever | Every loop that outlasts an outage hands its cause to one observer (`rpc.ReportWait`), which prints it, or ends a wait that cannot succeed | `TestAWaitNamesTheWrongCertificate`, `TestAWaitEndsOnceItsOwnCertificateHasExpired` |
| A restore straight after a drop was told to add nodes, and so was one beside a backup that pinned the dropped data | The catalog notes when data was last given up. For ten minutes after that, a restore that does not fit waits while free space grows. Reports of a lack of room name the backup that holds some | `TestARestoreCountsOnSpaceThatIsComingBack` |
| Three nodes in turn were "safe to stop", and the third restart made a backup start again | A node is safe to stop only if each piece of a snapshot that it holds has another holder that stays | `TestTheLastNodeWithABackupsSnapshotIsNotSafeToStop` |

Other ways, weighed and not built:

- **A label on the metric for a backup's scope.** Patterns overlap, so no rule could tell from the labels that every table is covered. The cost of the choice: a cluster that is backed up only in parts raises the alert.
- **Failing a wait on any certificate error.** The coordinators' certificates can be mended while it waits. Only the caller's own expiry is final.
- **Planning with the bytes that will be freed.** They are an estimate, and a backup can pin them for hours, so the job could fill a disk.
- **Keeping snapshots across a restart.** They are pinned in memory, and lasting ones would need records and clean-up on disk. The cost of the choice: a rolling restart waits for the backup, or cancels it.
