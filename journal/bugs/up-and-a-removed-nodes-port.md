# `up` refused to start because a removed node's port was taken

- **Found by** an independent test of the operator's tools.
- **How it showed.** A node was removed, and another program took its port. From then on `up` started nothing, and blamed a copy of the folder.
- **Cause.** The guard against running a folder beside its copy checks every port in the layout, and the layout does not know who has been removed.
- **Fix.** If a port is taken, `up` starts only the coordinators and asks them. It goes on if that process is retired, and otherwise stops them again and fails as before.
  It still starts nothing if a listener has the cluster's credentials, or if two coordinators' ports are taken, as a paused copy's would be.
- **Rejected.** Noting removals in the folder. `node remove` may be run with any other folder of the cluster.
- **Test.** `TestATakenPortStopsUpUnlessItsProcessIsRetired`.
- **Cost.** A few seconds while a port is taken, and up to 30 s before a refusal if no coordinator can lead.
