# A rollback kept every differing key in a node's memory

- **Found by** an independent test.
- **How it showed.** A node that was given 512 MiB took 1,150 MiB, for 240,000 keys of 4 kB.
- **Cause.** A held part keeps the keys for which the patch has writes, to tell them from those that clients write later. Nothing counted them.
- **Fix.** It keeps 16 bytes of each key's SHA-256, within a sixteenth of the memory for all parts. Past that, a part forgets its keys, and counts as lost once any key of it is written. Nodes say how many they can keep, and the job and its dry run load the groups that do not fit. A range of keys is refused before anything changes. Standbys and `diff` hold no keys.
- **Cost.** One SHA-256 for each differing key. The same node now takes 195 MiB. It has room for 1.4 million keys.
- **Tests.** `TestARollbacksMemoryDoesNotGrowWithTheKeysThatDiffer`, `TestARollbackOfMoreKeysThanANodeCanNote`, `TestAKeySetNeverGuesses`.
