# Four gaps in the fixes that remember take-overs

**Found by** a third independent test of the fixes to repositories. The second and third were regressions.

| How it showed | Cause | Fix |
|---|---|---|
| An ousted rehearsal added to a copy that had not heard of that. A mirror or plain copy then brought it back, and a prune deleted the rightful point | Its term there had another id | A history that does not know a rejection may have no later term of that cluster |
| An ousted cluster rightly took over, and copies were then refused | The [fix for lost histories](take-over-of-a-lost-history.md) rejected all its terms | A history that knows the rejection may have them, since only a take-over gets past it |
| A killed copy's root arrived after a take-over and counted, and a copy back spread that | Only the newest missing point was set aside | So is each that a copy's hold names |
| A take-over from half a copy kept one cluster's point as the newest, and named the one before as the owner | The awaited point was taken for the last known owner's | It is set aside unless it is |

**Cost.** If an ousted cluster takes over a copy that has not heard of the rejection, the copy from there needs `--take-over` too. The seeded test's step with a misdated point now does that after the refusal.

**Fixed later.** The first fix [missed two cases](ousted-cluster-returns-through-another-copy.md) and [refused a failback](failback-counts-as-another-history.md). The last [still named the wrong owner](take-over-from-half-a-copy-names-the-wrong-owner.md).

**Found with them.** An interrupted prune [put no root back](interrupted-prune-loses-a-point.md). A repeated `restore` [moved a job to its read-only mirror](restore-moves-to-its-mirror-unheld.md) without `--without-hold`, which is fixed.

**Tests.** `TestAnOustedClusterReturnsOnlyByItsOwnTakeOver`, `TestAKilledCopysRootThatArrivesAfterATakeOverIsSetAside`.
