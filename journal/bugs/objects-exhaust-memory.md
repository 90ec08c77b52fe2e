# Large objects, and small ones that unpack, took gigabytes

An independent test found two cases. A history entry of 1 GiB took the leader to 3 GB, as it was read whole. A root of 300 kB that named one tiny slice page 1,500 times took a standby's leader past 1 GiB, within every stated limit.
Nothing recovers from exhausted memory, so each kind of object needs a bound where it is read.

| Object | Bound | Past it |
|---|---|---|
| History entry | 32 MiB, and 65,536 terms and periods, since `{}` takes 40 times its text | Damaged, so its spare is read |
| Prunes' notices | 128 MiB of memory for all together, about 800,000 names | They count as naming everything, so copies and take-overs wait for that prune |
| A list of revocations | 400,000 fields, beside its 32 MiB. A second independent test took a leader to 1.5 GB with 3.3 million empty names | Damaged |
| Root | 262,144 JSON objects, beside its 16 MiB. A slice page is named once | Invalid |
| A list of tables, files, edits or slices | What is kept of it: 128 MiB, and 256 times its distinct pages' stored size | Invalid, naming the page |
| An object that a copy reads or mends | Its extent's size, or a bundle's 256 MiB. After 16 MiB of a source's bundle, it asks for the byte past that limit | Damaged |
| An import's receipt | 128 MiB, and a text of 32 MiB and 64 times that. No empty entries, and no more parts than an import may have | Refused. A part whose long keys shrink further stores it less compressed |

Refusing a repeated page was not enough: 1,500 names for the same bytes do as well. A fixed limit on lines was no use either. At the target's size a point may have 100 million slices, so a limit that admits those protects nobody.
What sets a real list apart is that each entry stores something, a digest or at least a name. So the bound is a ratio. The poorest list that a writer makes, 1.2 million empty tables with numbered names, passes it.

Someone who can write 8 MB of pages can still make a reader keep 2 GB. That is the size of a real backup with some millions of tables, which the format allows.
So the ratio cannot fall, and a second bound is the reader's own: it stops once a list would need over half of the process's memory, which is all that Go's heap gets. Tables count twice, since they are copied once.
That error does not call the backup invalid, so no prune deletes it, and a larger machine reads it. A list just within the bound can still exhaust a coordinator once it is planned, as a real one of that size would. `TestAMillionEmptyTablesAreReadIfTheyFit` shows the bound.

The fuzz tests found the last two rows: `backups copy` took 800 MB for a bundle that had grown to 2 GiB, and `import --join` allocated for as many parts as a receipt claimed.
The cost is one more request for each bundle over 16 MiB that a copy reads, and a second decompression of each receipt.

The tests are `TestSmallPagesCannotTakeMuchMemory`, `TestOnlyABundleThatIsTooLongIsRefusedAndSoon`, `TestAnOddOrLargeEntryCountsAsDamaged`, `TestANoticeThatIsTooLongToKeepNamesEverything` and `TestAnOddOrLargeReceiptIsRefused`.
