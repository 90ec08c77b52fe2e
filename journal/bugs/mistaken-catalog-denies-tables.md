# A catalog that was founded by mistake denied tables beside the nodes that had them

- **Found by** a review of the tests that changed with `bootstrap`. The fourth release stopped such a catalog, and the demand had been dropped with that rule.
- **How it showed.** The coordinators and a zone were emptied, and an operator ran `bootstrap` while the other nodes were down. After those had returned, look-ups still said `no such table`.
- **Cause.** A node of another catalog was refused and named, and had no effect on answers.

A catalog cannot tell its predecessor's node from a stray one: after a total loss the manual founds a new cluster on purpose, and an old machine may then return.

| Option | Verdict |
|---|---|
| Stop the catalog, as before | One stray data folder would stop a sound cluster |
| Stop it only for a catalog that was founded earlier | Trusts clocks, and a rehearsal's leftover is earlier too |
| Only for two such nodes or more, or for names that it does not list | One node can be the first to return. And a volume that was not mounted at the founding returns under a listed name |
| Read the other catalog, and withhold only its names | Most nodes have no copy, or an old one. A leader would also load a stranger's million tables |
| **Withhold only the denials** | Chosen |

- **Fix.** While such a node has called in the last 4 s, look-ups, listings by pattern, drops and renames say `unavailable` for a table that the catalog lacks, and name the node. `status` says so too. Everything else goes on.
- **Cost.** Beside a stray node, a program that waits for `no such table` before it creates one is held up until the node is stopped.
- **What no fix can remove.** Until the leader hears from an old node, it has the same inputs as a new cluster's, so it denies the tables.
- **A wrong guess.** At first only the leader's memory knew of such nodes, since a stored doubt seemed impossible to clear. An independent test then got `no such table` after a change of leader.
  The catalog now records them, from cluster version 5, and a leader clears that once it has heard from none for a further 10 s.
- **Tests.** `TestACatalogFoundedByMistakeDeniesNoTableBesideAnOldNodeAndNeitherLosesData` has the fourth release's demands again. `TestAClusterServesAndChangesItsTablesBesideANodeOfAnEarlierOne` shows that nothing else stops.

## Lists of all tables

A review found that `tables` and `export` still succeeded in silence with only this catalog's tables, and that `verify --tables` denied the other's.

- **Fix.** `tables` warns. `export` of everything fails unless it has `--allow-partial`, since its output may be taken for a backup. With patterns it warns, which was missed until an independent test tried `*`. `verify --tables` says `unavailable`. So does `backup`, whose denial an independent test found; the first test above shows both.
- **Rejected.** Refusing the list itself: one stray folder would then stop every program that lists a sound cluster's tables. Such a program can read `other_catalog` from `ListServers`.
- **Cost.** One more call for each `tables` and `export`. The second test above demanded that a plain `export` succeed, and now demands the same pairs with either flag.
