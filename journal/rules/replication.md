# Rules for replication and recovery

Each rule is followed by the bugs that taught it.

- **A name or a disk does not identify a process.** Disks are cloned and rolled back, and removed nodes keep running. Order a name's runs, and count only the latest.
  - [A cloned or woken process voted with an old disk](../bugs/clones-vote.md)
  - [The original of a cloned witness could prove an old disk](../bugs/cloned-witness.md)
  - [Removed nodes went on serving, came back, or disturbed their successors](../bugs/removed-nodes-go-on.md)
  - [A later disk of a recovery's survivor was overwritten unsaved](../bugs/later-disk-of-a-survivor.md)
- **Never delete a copy that may be needed.** First show that another is readable, has caught up and can be copied.
  - [Repair deleted a copy that it could not replace](../bugs/repair-deleted-good-copies.md)
  - [Beside a full disk, repair deleted a voter that the shard needed](../bugs/repair-deleted-a-needed-voter.md)
  - [A node that missed a split deleted the right half's last copy](../bugs/snapshot-deletes-right-halfs-last-copy.md)
  - [A crash in a snapshot's install cost a copy, and one lost disk then lost the shard](../bugs/crash-in-an-install-costs-a-copy.md)
  - [A failed install deleted the old copy and the new one](../bugs/failed-install-deletes-both-copies.md)
- **Never infer what a recovered catalog has missed.** Store each change on keepers before acting on it. Refuse a node that knows more, however late it starts, and leave its data alone.
  - [Inferring it from the nodes' data caused 39 bugs](../cluster/catalog-keepers.md)
  - [A rebuilt catalog deleted the tables that it had never heard of](../bugs/rebuilt-catalog-deletes-unknown-tables.md)
  - [A rebuilt catalog deleted tables on nodes that started late](../bugs/late-nodes-tables-lost.md)
- **Recovery must fence what it replaces.** The old side may return, and the recovery may be repeated or interrupted. Ids must stay unique through all of that.
  - [The catalog from before a rebuild led again, and nodes deleted the tables made since](../bugs/old-catalog-outlives-its-rebuild.md)
  - [A second rebuild from the same saved coordinator reused ids and revisions](../bugs/second-rebuild-reuses-ids.md)
  - [A `recover --catalog` that was cut short made nodes delete tables](../bugs/rebuild-cut-short.md)
- **A last copy may have missed anything.** Test it against splits, merges, drops and renames, alone and combined.
  - [After `recover --shard`, a dropped or renamed table was served again](../bugs/survivor-lacks-fences.md)
  - [`recover --shard` refused a last copy that had missed a split or merge](../bugs/survivor-missed-a-split.md)
  - [`recover --shard` never ended for a disk from before a split and a merge](../bugs/disk-from-before-a-split-and-a-merge.md)
- **Serving must not wait for the catalog.** A shard has to leave any intermediate state, and replace a bad leader, by itself.
  - [A shard that was frozen for a merge served nothing while the catalog was down](../bugs/freeze-outlasts-the-catalog.md)
  - [With the coordinators down, a damaged replica kept leading](../bugs/damaged-leader-without-catalog.md)
  - [With the coordinators down, cached routes did not always work](../bugs/cached-routes-need-the-catalog.md)
- **Reads must not need a write.** Elections and commits stop on full disks.
  - [Two disks with no free byte served no reads once their leader had crashed](../bugs/no-reads-without-an-election.md)
  - [When another program kept two disks full to the last byte, one delete stopped all reads](../bugs/waiting-delete-stops-reads.md)
- **A replica with damaged data still has a vote.** Its log may be the longest.
  - [After a power cut, a damaged coordinator with the longest log kept the catalog down](../bugs/broken-replica-blocks-election.md)
- **Empty disks do not prove that a cluster is new.** Only the time, the cluster folders or an operator can tell it from a lost one.
  - [Emptied processes said `no such table`, and founded a second catalog](../cluster/founding.md)
  - [A change of authority let that happen again](../testing/credentials.md#findings)
- **Check each quorum against faults that come together.** A zone is lost at once, and so are the coordinators' disks. Replace a dead member before the next fault.
  - [Three rolled-back coordinators and one lagging node were a quorum of keepers](../cluster/catalog-keepers.md#what-was-wrong-at-first)
  - [Losing a zone after a node had died left shards unavailable](../bugs/dead-witness-kept.md)
- **On a slow disk, do first what needs no sync.** Hand over, apply committed writes, and refuse queued ones.
  - [A key did not serve for 15 s behind a leader with slow syncs](../bugs/slow-leader-keeps-writing.md)
- **Thousands of groups must not begin at once.** Queue them, with those that a client waits for first.
  - [A zone's return held puts up for 7 s](../scale/taking-turns.md)
- **The work that a fault causes must not grow because answers are slow.** Repeat nothing that is unread, and count waking a replica as work.
  - [An overload outlasted its cause](../scale/overload.md)
  - [A fixed wait sent most requests of a busy cluster to the witnesses](../scale/small-requests.md#why-requests-were-slow-on-full-cores)
  - [A campaign was repeated while it was still on its way](../bugs/hello-repeats-a-campaign.md)
- **A shared flag can change between two readings.** The second must not rely on the first.
  - [A node crashed when three disks filled at the same moment](../bugs/full-leader-finds-no-successor.md)
- **A replica may be behind, or go back.** What it has stored counts once it is witnessed, and what it applies next may be old.
  - [A node on an old disk forgot a freeze, and the frozen cluster acknowledged a write](../bugs/old-disk-forgets-a-freeze.md)
  - [After a failback, a replica that lagged at the promotion spoiled every later point](../bugs/lagging-replica-spoils-the-first-point.md)
  - [A standby's late replicas called a sound backup damaged](../bugs/late-replica-meets-later-totals.md)
- **Long work must outlast its connection, and the leader's comings and goings.** Go on from what has arrived, and say so when it can never catch up.
  - [A copy started again after each pause of its path](../bugs/copy-starts-again-after-a-pause.md)
  - [A copy that could not keep up with the writes waited in silence](../bugs/copy-cannot-keep-up.md)
- **A member gives up its data only on proof that two others hold it, and then always may.** Keep that proof across restarts.
  - [A full replica could not always go on with the log alone](../bugs/full-replica-cannot-always-go-on.md)
