# Deletes of large values took a node past its memory

- **Found by** an independent test of the guards.
- **How it showed.** 128 shards held one value of 16 MiB each. Deleting them at once took nodes that were sized for 512 MiB to 640 to 980 MiB. A node that caught up on single deletes did the same.
- **Cause.** A delete reads its value, to learn how much space it frees. Each replica does so as it applies its log, outside every budget.
- **Fix.** Those reads take turns: one for each 128 MiB of memory, and at least three. The same run then peaked at 257 MiB.
  A turn is taken after the lease's locks and given back before an error is examined, so a shard that waits for either holds none.
- **Cost.** A small node deletes cold keys in at most four shards at a time. Reads that hang on a stuck volume can hold up other shards' deletes on that node. Neither was measured.
- **Test.** `TestOnlyDeletesTakeTurnsToReadTheirValues`.
