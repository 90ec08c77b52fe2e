# Sound nodes logged a read of a deleted pack as corruption

- **Found by** an independent test, in a node's log.
- **Cause.** A node deletes packs that Pebble keeps only for views of other keys. Pebble's background work can hold an old list of files too, and a missing file counted as corruption. No replica was blamed, since none had those keys.
- **Fix.** The read of a pack that was deleted in that way fails with an error of its own, which is neither damage nor logged.
- **Cost.** None.
- **Test.** `TestAPackThatWasFreedIsNotTakenForDamage`, in which an iterator stands for the background work.
