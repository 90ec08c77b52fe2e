# `backup --repo` succeeded with a point that was in another store

- **Found by** an independent test. Two stores had a bucket of one name, and `profile=` chose between them. Beside a standing backup to the first, a backup to the second exited with 0 and stored nothing. And after a table was restored from the second, every later point in the first named the first's rotten files.
- **Cause.** `objstore.SamePlace` ignores the profile, and was taken as proof. A shared point whose search failed was only replaced by the next one, unchecked.
- **Fix.** A backup shares a point only at an equal URL, and only once it has read that root through its own URL and found the objects. Otherwise it backs up by itself. Borrowing, the choice of the last full point, a promotion's take-over and a failback's list of tables also compare whole URLs. `Place` is unchanged, since the ids of terms hash it.
- **Cost.** A backup that spells a standing backup's URL otherwise compares all the data. The first backup after `job promote --now` must use the standby's URL, or `--take-over`.
- **Test.** `TestEveryBackupThatSucceedsRestoresFromItsOwnURL` and `TestATableFromAnotherProfilesStoreIsStoredAnew`.
