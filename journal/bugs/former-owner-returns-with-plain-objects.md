# A replaced cluster went on once its repository was put back from an old copy

- **Found by** an independent test. The fifth release passed it.
- **How it showed.** After a move, another program put the repository back as it had been before. The old cluster's paused standing backup went on by itself, and its stale data became the newest point.
- **Cause.** [The rewrite of ownership](../restore/owner-by-word.md) dropped the record of having seen a later owner. Its tests used only `backups copy`, whose copies have no owner.
- **Fix.** A cluster that is refused gives up its terms at that URL. One that never saw the take-over cannot know of it.
- **Found with it.** An idle former owner added points between a promotion with `--now` and the new cluster's first backup, and `--as-of` gave them. Every take-over now records as an overlap the points that came after its cluster's last restore from that repository.
- **Tests.** `TestAFormerOwnerDoesNotReturnWithAnOldCopyOfTheObjects`, `TestNoTimeGivesThePointOfAClusterThatHadBeenReplaced`.
