# A cluster that had lost five disks passed for a new one

- **Found by** an independent test of the catalog. The manual had it as a limit.
- **How it showed.** In the hour after `init`, three coordinators and two nodes came back empty, with fresh copies of the cluster folder. They said `no such table`, and a refused create founded a second catalog.
- **Cause.** Servers judged whether they were new from their folders and clocks, which cannot show that.
- **Fix.** [Only an operator founds a cluster](../cluster/founding.md#an-order-replaces-the-permit).
- **What failed.** The test of this case passed, because each of its variants left one trace of the founding.
- **Cost.** One more command for a new cluster.
- **Test.** `TestEmptyCoordinatorsAndEmptyNodesDenyNoTableBeforeAnOldNodeReachesThem`, now with no trace.
