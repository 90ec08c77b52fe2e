# A second `backups copy --take-over` forgot the first

**Found by** an independent test of the fixes to repositories.

**How it showed.** Two rehearsals were each undone by a take-over. A mirror that still had the first one's point then supplied the default restore. A plain copy made that point the newest again, and a prune deleted the only rightful one.

**Cause.** An entry had room for one rejected step. The next backup dropped it, on the wrong guess that two histories which have parted stay apart. Another take-over can go back to before they parted. For the same reason, a take-over between histories that had already parted recorded nothing.

**Fix.** A history lists every term that any take-over has removed or shortened, and every later entry keeps the list. Where the replaced history was lost, the points that were set aside stand for it, as do [their clusters](take-over-of-a-lost-history.md).

**Cost.** About 100 bytes in each entry for each such term, for good. `rejected` is now a list; no release has stored it. The saved test set's entry was converted.

**Test.** `TestALaterTakeOverForgetsNoEarlierOne`.
