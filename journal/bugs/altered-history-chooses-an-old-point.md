# An object without the key chose an old point

- **Found by** an independent test.
- **How it showed.** In an encrypted repository, one added history entry set the later points aside. `restore` and `inspect --check` succeeded on the first point.
- **Cause.** Entries have only a digest, and decided which point is the newest. Tombstones and holds, which take no key either, could hide roots too.
- **Fix.** In an encrypted repository those can only get a choice refused: any later root that the key opens, at any of the URLs, stops it. A copy is refused likewise, and a prune leaves such a root. The digest that names the owner's URL takes the key. Sealing entries was rejected: the sixth release could not read them, and a reader that still accepts plain ones gains nothing.
- **Cost.** After a copy's take-over has set later points aside, restores need `--point` until a newer point arrives.
- **Tests.** `TestNoObjectWithoutTheKeyChoosesAnOlderPoint`, `TestOnlyTheKeyNamesTheHomeOfAnEncryptedRepository`, `TestAForgedMirrorHidesNoLaterPoint`.
