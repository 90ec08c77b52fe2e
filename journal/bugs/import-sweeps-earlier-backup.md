# An import deleted an earlier backup

**Found by** a review, and reproduced by an independent test of recovery.

**How it showed.** An import succeeded in a store that forbade deleting and overwriting. Its root was set aside, and a later import that could delete swept its files.

**Cause.** The mark of an unfinished import could be neither deleted nor emptied, and that was ignored.

**Fix.** If the mark is still there after the attempt to delete it, the import stores a new object, `root-sent`, before its root. That needs neither right, and no
import sweeps an id that has one. Empty marks, which the first release left, still count as none.

**Test.** `TestABackupMadeWithoutTheRightToDeleteOrOverwriteIsNoLeftover`.

**Cost.** One more read, and one small object in such stores.

**The first release's backups** have no such object, and were still swept. So the mark has a new name, and old marks count for nothing. The leftovers of earlier releases' killed imports now stay until they are deleted by hand. `TestTheFirstReleasesMarkMakesNoBackupALeftover` shows it.
