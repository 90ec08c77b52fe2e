# A new authority let a cluster with tables pass for a new one

- **Found by** an independent test of credentials, and again by one of the catalog.
- **How it showed.** Within an hour of a change of authority, emptied coordinators and two emptied nodes denied a table and let it be created again.
- **Cause.** The permit to found belonged to the authority, so each `init` gave a new one.
- **Fix.** [Only an operator founds a cluster](../cluster/founding.md#an-order-replaces-the-permit). Credentials have no part in it.
- **What failed.** `init --replaces` backdated the authority, which helped only those who passed the flag.
- **Cost.** One more command for a new cluster.
- **Test.** `TestEmptyCoordinatorsAndEmptyNodesDenyNoTableBeforeAnOldNodeReachesThem`, whose authority is seconds old.
