# A new cluster waited for its third coordinator, and did not say so

- **Found by** an independent test.
- **How it showed.** With two empty coordinators running, `bootstrap` and `status` said "not the leader", and advised checking that two run.
- **Cause.** Empty coordinators form a group only once all have met, since an absent one may have a catalog. That obstacle went only to the log, and the note for callers was made from the roster, of which there was none.
- **Fix.** Whatever keeps a coordinator from founding a group is now its answer to every call: an absent address, two with one name, or copied folders. `status` no longer says that two are enough.
- **Cost.** None.
- **Test.** `TestFoundingNamesTheAbsentCoordinator`.
