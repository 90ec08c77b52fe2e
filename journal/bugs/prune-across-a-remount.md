# A prune across a remount deleted every file

**Found by** an independent test of repositories.

**How it showed.** With rules that kept all 60 points, a prune removed their 180 objects and exited with 0. Its share had been away for some milliseconds.

**Cause.** A missing folder gave empty listings, so nothing seemed to need the objects. The prune made the folder again for its holds, and the share was back when it deleted.

**Fix.** Every command holds its folder open. Each call opens the path, compares the two, and then works only through that descriptor. A prune stops at any listing with no point.

**Wrong guesses and rejected fixes.** Checking the path before and after each call leaves a gap in which a share can go and return. `os.Root` refuses a `data` that links to another disk.

**Cost.** An open and a close for each call. A share is busy while a command runs.

**Tests.** `TestNoCallTakesABareMountPointForItsShare`, `TestAPutEndsOnTheShareOnWhichItBegan`.
