# A prune freed nothing on a full share

**Found by** an independent test of repositories.

**How it showed.** It deleted the roots, and then failed for lack of space, each time.

**Cause.** It had to store the names of all that it would delete first.

**Fix.** If that fails it stores an empty notice, which stands for every object. Its other objects are always empty.

**Wrong guesses and rejected fixes.** A reserve file would be missing from every repository that is already full.

**Cost.** Copies are refused while that notice stands. One of the earlier release misreads it as naming nothing.

**Tests.** `TestAPruneFreesAFullStore`.
