# A leftover coordinator's folder blocked a new cluster, even after it was emptied

- **Found by** an independent test of operators' tools.
- **How it showed.** One of three coordinators started on another cluster's folder. It was emptied, as `bootstrap` advised. No command could then found the cluster, until all three were emptied at once.
- **Cause.** The empty coordinators had stored the leftover's roster, and gave it back to it. All three then waited for a leader of a group that none of them belonged to.
- **Fix.** A greeting says whether its sender has only heard of its roster. Such a roster is not passed on to an empty coordinator, and is forgotten once all the listed coordinators answer, and none has more than that.
  They are then just as if all had started empty, which needs an operator's order or a recovery.
- **Rejected.** Ignoring a roster without a leader. Two empty coordinators need the survivor's, to name it in a recovery.
- **Cost.** None.
- **Test.** `TestALeftoverFolderLeavesNoTraceInANewClusterOnceItIsEmptied`.
