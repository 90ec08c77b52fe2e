# A leftover folder revoked names in a cluster that was founded later

- **Found by** an independent test of credentials.
- **How it showed.** A node started on another cluster's folder before `bootstrap`, and was then emptied. That cluster's revoked names were revoked in the new one, for good.
- **Cause.** The earlier fix ignored such a list only on coordinators that had a cluster. Blank ones must obey it, since it may be their lost cluster's. They also stored it and passed it to the empty nodes, whose hellos later committed it.
- **Fix.** A list now comes with its cluster's id. A process without a cluster refuses those names, but stores and shares them only once it joins that cluster. If it joins another, it admits them again.
- **Rejected.** Forgetting everything on joining a cluster. An emptied coordinator would admit revoked names until it had replayed the log.
- **Cost.** A blank coordinator that restarts must hear the names again, as a recovery already demands. A process of an earlier release gives no id when it is polled, so its list is taken as before.
- **Test.** `TestALeftoverFolderLeavesNoTraceInANewClusterOnceItIsEmptied`.
