# A catalog that went on from an old snapshot admitted the later history's nodes

**Found by** an independent test of the catalog.

**How it showed.** The coordinators went back to a snapshot, and went on after `recover --gone` for two keepers. Three later nodes returned, were admitted, and deleted every copy of a table. That happened after `recover --catalog --force`, which said that no node had acted on a later change, and with no command at all before `upgrade finish`.

**Cause.** A node that had heard of a revision past the fork was judged only by the number of the last revision that it acted on, and both histories had used that number. Before `upgrade finish`, changes have no terms, so numbers were all that was compared. By reading, a node that stopped late in a long term had the same gap, since it stored its place only as a session or term began.

**Fix.** A node stores the term in which it last acted, and a catalog that has forked must include that term up to that revision. It also stores its place once in 1,024 revisions, which is the least gap between terms. At any version, a node that has acted is refused if the catalog lists neither its name nor its disk. Refusing every node that has heard of an unknown term was rejected: after a restart, a forced recovery would admit none.

**A gap in that fix,** found by another independent test. Later nodes that had taken the names of the two keepers were admitted before `upgrade finish`, and deleted their table. A disk that has acted and knows no term is now refused under a removed name too. That also refuses an earlier disk of the removed node, which keeps its data. Under a member's name it is not: it cannot be told from that node's own disk, returning after a start without its volume.

**Cost.** A node syncs once in 1,024 catalog changes. A forced recovery may refuse a node that only caught up in a lost term; its data is kept. **One case stays open**: before `upgrade finish`, a name that is a member in both histories. By reading, terms cannot be marked earlier, because the fourth release refuses log entries with unknown fields. Comparing the node's runs would catch only one that restarted after the snapshot, and was not built.

**Tests.** `TestAHelloNamesTheTermInWhichTheDiskLastActed`, `TestAHelloFromAnotherHistoryStopsTheCatalogWhateverItsRevision`, `TestANodeThatJoinedInAnotherHistoryIsRefused`. `TestAListedNodeOfAnotherHistoryIsRefusedInMidUpgrade` is expected to fail.
