# With a coordinator and three witnesses down, `status` did not name them

- **Found by** an independent test of replication.
- **How it showed.** `status` said only that no coordinator leads, and `nodes` failed, so nothing told the operator that starting one node mends it. [The fix for clones](clones-vote.md) caused this; the bug that it fixed was worse.
- **Cause.** A read with a member absent needs the witnesses, and every command begins with a confirmed read of the catalog. The coordinators explained a stall only while they had no leader, and here one leads and can confirm nothing.
- **Fix.** They also keep a note of the stall while a coordinator is out and another has too few witnesses. A read that has taken a second ends with that note, so every command names the absent coordinator and the nodes.
- **A first try** gave the note only on the leader. A client reports the last answer that it got, which was a follower's redirection, so followers now pass the note on too.
- **Cost.** One timer for each confirmed read of the catalog.
- **Test.** `TestStatusNamesTheWitnessesThatTheCatalogWaitsFor` in `test/e2e`.
