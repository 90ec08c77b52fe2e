# A catalog that went on from an old snapshot admitted the later history's nodes

**Found by** an independent test of the catalog.

**How it showed.** The coordinators went back to a snapshot, and went on after `recover --gone` for two keepers. Three later nodes returned, were admitted, and deleted every copy of a table. That happened after `recover --catalog --force`, which said that no node had acted on a later change, and with no command at all before `upgrade finish`.

**Cause.** A node that had heard of a revision past the fork was judged only by the number of the last revision that it acted on, and both histories had used that number. Before `upgrade finish`, changes have no terms, so numbers were all that was compared. By reading, a node that stopped late in a long term had the same gap, since it stored its place only as a session or term began.

**Fix.** A node stores the term in which it last acted, and a catalog that has forked must include that term up to that revision. It also stores its place once in 1,024 revisions, which is the least gap between terms. At any version, a node that has acted is refused if the catalog lists neither its name nor its disk. Refusing every node that has heard of an unknown term was rejected: after a restart, a forced recovery would admit none.

**A gap in that fix,** found by another independent test. Later nodes that had taken the names of the two keepers were admitted before `upgrade finish`, and deleted their table. A disk that has acted and knows no term is now refused under a removed name too. That also refuses an earlier disk of the removed node, which keeps its data. Under a member's name it is not: it cannot be told from that node's own disk, returning after a start without its volume.

**A second gap: a name that is a member in both histories,** before `upgrade finish`. On real processes, with four nodes, it was admitted after `recover --gone` for another, and a shard then stayed unavailable. That run did not reach a deletion.
Its hello is the same as that of a node which missed a drop, so no rule for hellos can tell. The history has to be marked where it forks, and the fourth release has one such mark: a new lineage.
So while the catalog has no terms, `recover --gone` does not give up a keeper, and sends the operator to a forced recovery. That also refuses nodes which still run the fourth release.

| Rejected on paper | Why |
|---|---|
| Carry terms in a field that the fourth release ignores | Its coordinators' checkpoints would forget them and its nodes never store them, and a term that is wrongly unknown stops the catalog |
| Save every copy that a node without a term finds disowned on its return | Each drop or move during a rolling upgrade would leave files for the operator, and the node would still be admitted |
| The same, unless the present leader has had a session with that disk | The same, at each change of leader |
| Compare the node's runs | It catches only one that restarted after the snapshot |

**Cost.** A node syncs once in 1,024 catalog changes. A forced recovery may refuse a node that only caught up in a lost term; its data is kept.
In mid-upgrade, losing most of the nodes among the keepers takes a forced recovery, which fails running backups.

**Closed later.** A leader of the fourth release gave keepers up and left no mark. [The migration](../cluster/one-migration.md) ended live clusters without terms, and with them the refusal of `recover --gone`.

**Tests.** `TestAHelloNamesTheTermInWhichTheDiskLastActed`, `TestAHelloFromAnotherHistoryStopsTheCatalogWhateverItsRevision`, `TestANodeThatJoinedInAnotherHistoryIsRefused`. `TestAListedNodeOfAHistoryThatTheFourthReleaseLeftIsRefused` covers the last gap.
