# A promotion succeeded, in silence, while a third copy lacked its point

- **Found by** an independent test.
- **How it showed.** One node of a standby was paused during the last points. The promotion succeeded with no word of it. After the other two disks were lost, `recover --shard` served old values and deleted keys, and warned only of writes that no client had made. It was as silent about copies that its first load had yet to make.
- **Cause.** A patch is written once two replicas have it, and nothing asked about the third.
- **Fix.** The tables open as before. Each of their shards then commits a mark, and a replica that reaches it has the point. That reads no pair. The job records the nodes of all other replicas, and its summary names them. It waits for no absent node, and 5 s at most for a slow one.
  A recovery from such a node says beforehand that its copy may be older than the point, and how to return to that. Afterwards the job's summary has a warning in place of its checksums. The catalog does not learn when the node catches up, so it errs on the side of saying this.
  The summary also gives the age of the oldest reading, since a promotion reads nothing again and can succeed over later rot. That is the start of the rolling read-back's last whole pass, or else of the job.
- **Rejected.** The leaders' reports of lagging members cost nothing, but name one only after seconds, so a node that stopped just before the last patch would pass.
- **Cost.** One commit in each shard before `job promote` returns, while the tables serve. Four fields of the catalog, from cluster version 7 on.
- **Tests.** `TestAPromotionNamesTheCopyThatLacksItsPoint`, `TestACopyThatIsCatchingUpHasAPromotionsPointOrIsNamed`, `TestAPromotionNamesTheCopiesThatHaveYetToLoad`, `TestAPromotionGivesTheAgeOfItsOldestReading`.
