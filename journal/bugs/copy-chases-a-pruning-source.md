# `backups copy` never ended beside a standing backup that pruned

- **Found by** an independent test.
- **How it showed.** With a destination to which a point took longer than the interval, the command ran without end. Its hold blocked the destination's prunes, and that had no newest point to restore.
- **Cause.** A copy goes from the oldest point, which a prune deletes first. After missing one it wanted every point that had come since, so each round outlasted a prune and missed another.
- **Fix.** A missed point needs only one that stands in for it. Later rounds want, of the points that have come since the start, only those that any prune would keep: the last of each owner and selection, and the last whole one. Their roots are read once, and before the destination is written: at first an old one vanished unread in each round, and counted as missed. If even the wanted ones are pruned first in 16 rounds, the copy fails and says why. It cannot hold them, since it writes nothing to the source.
- **Cost.** Points that were added during a copy may wait for the next, and `--as-of` is refused for their times at the destination until then.
- **Test.** `TestASlowCopyEndsBesideAStandingBackupThatPrunes`, `TestACopyEndsBesideAnOwnerThatAddsAndPrunesFaster`, `TestACopyThatCannotCatchAnyPointSaysSo`.
