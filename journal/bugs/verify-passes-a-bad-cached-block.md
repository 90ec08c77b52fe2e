# `verify` passed a replica that served a wrong value from its cache

- **Found by** reading, before any release had it.
- **How it showed.** With one bit flipped in Pebble's block cache, gets gave the wrong value and the replica's sum stayed right. The fifth release summed through the cache, so its replicas would have differed.
- **Cause.** To save CPU, unchanged files were summed straight from the disk.
- **Fix.** The engine notes Pebble's first eight reads of each attached file. `verify` sums those blocks both ways, and a file with more reads, or with a difference, through the cache as before. A file's cached index is used only on the way to those blocks.
- **Tests.** `TestVerifySumsWhatReadsWouldGetFromTheCache`, `TestOnlyTheBlocksThatPebbleHasReadCountAsCached`.

The nodes' CPU-s for a `verify` of 800 MB on three nodes in RAM, on four busy cores:

| Design | After a restore, three runs | After an `export` |
|---|---|---|
| The fifth release | 11.9, 9.6, 9.9 | 10.4 |
| From the disk alone | 4.9, 4.8, 4.6, and later 5.3, 4.8, 5.1 | 5.1, 5.0 |
| Through the cache, for each file that Pebble has read at all | 9.1, 9.1, 9.1. The guess that a restore reads none was wrong: it looks at the edges of its neighbours | 8.9 |
| **Both ways, for the blocks that Pebble has read** | 5.5, 5.6, 5.7 | 7.0 |

Emptying the cache instead would slow clients, and hide bad memory.
