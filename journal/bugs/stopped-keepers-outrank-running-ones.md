# The leader kept stopped keepers, and dropped running ones

- **Found by** an independent test of maintenance, twice in about 80 runs.
- **How it showed.** With two coordinators, two nodes were called safe and stopped, and maintenance was at once announced for two more. The new keepers had no quorum, so the catalog stayed down.
- **Cause.** A keeper counts as live until it is 5 s late, and all nodes under maintenance ranked alike. Only newcomers had to answer before a change.
- **Fix.** A quorum of the new list must answer just before it is appointed. A node that has been told to stay ranks above one that may be stopped.
- **Cost.** One round of calls for each change of keepers.
- **Test.** `TestNoKeepersAreAppointedOfWhichTooManyHaveJustStopped`, and a case of `TestChoose`.
