# An earlier recovery disbanded the group that a later one had chosen

- **Found by** an independent test of the catalog.
- **How it showed.** Two coordinators lost their volumes, and the catalog was recovered. They later got the volumes back while the third lacked its own, and a second recovery made them serve. When the third returned, all three dropped their catalogs.
- **Cause.** The third still listed their group as disbanded, and a group kept its id for ever.
- **Fix.** The list names a group's charter, which each recovery draws anew.
- **What failed.** Two simpler rules were rejected. Forgetting the list once a new group exists would let two old coordinators serve the lineage that a forced recovery had left. Ignoring it while the group serves would not survive a restart of all three.
- **Cost.** One more entry in the coordinators' log for each recovery. It waits for cluster version 5.
- **Test.** `TestAnEarlierRecoveryDoesNotDisbandTheGroupOfALaterOne`.
