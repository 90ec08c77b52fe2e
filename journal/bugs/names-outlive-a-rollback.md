# After a rollback of the whole cluster, a running client read and overwrote another table

- **Found by** an independent test.
- **How it showed.** Every process went back to a snapshot while an application ran. The next new table got the id of one that the application knew, and its requests for the old name reached it. If the abandoned history had the higher revision, the node also preferred that answer for every other client.
- **Cause.** The catalog signs its answers with the cluster's id and lineage, and a rollback keeps both.
- **Fix** (`internal/transport/names/history.go`). From cluster version 6 an answer names its term and the one before. Nodes get the catalog's terms with their orders or loans. They believe an answer from a known term up to its end, from anywhere in the last, or from the one that follows it. The last is safe because admitting a node's run is a change, so that term is younger than any rollback. Any other answer gets `WRONG_NODE`. Job ids come round again too, so a command that follows a job compares its start time.
- **Rejected.** Random table ids, or a random tag for each table: a rename in the abandoned history still pairs a name with the wrong live table. Believing only revisions that the node has heard of: cached routes would fail if the catalog stopped just after a look-up.
- **Cost.** 16 bytes in each direct request. A node that has missed two terms refuses names from the second until it hears from the catalog.
- **The same kind, by reading.** A scan that spanned the rollback went on in a table with the same name and id. Each page now hands the term of its name to the next, as `Ranges` does to its ranges, and a node that cannot place that term fails the scan (`TestAScanDoesNotGoOnInATableOfALaterHistory`).
- **Still open.** Before `upgrade finish`, answers have the old form, which the fifth release's nodes need. Snapshots that include the processes' memory keep their term.
- **Tests.** `TestATableOfAnAbandonedHistoryIsNotMistakenForOneWithItsID`, `TestAFollowerDoesNotTakeALaterJobOfTheSameIDForItsOwn`, `TestARenameInAnAbandonedHistoryMisleadsNoClient` and `TestNamesFromEarlierTermsServeWhileTheCatalogIsDown` in `test/whole`.
