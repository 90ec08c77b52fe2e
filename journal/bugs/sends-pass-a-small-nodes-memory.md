# A node's return took the other two past their memory

- **Found by** an independent test of the guards.
- **How it showed.** 36 shards held values of 16 MiB, and each got another while a node was stopped. When it started, its two peers peaked at 560 to 730 MiB, although they were sized for 512.
- **Cause.** A node sent eight snapshots at once, whatever its memory. Measuring or encoding one holds about 60 MB for such values.
- **Fix.** It sends one for each 160 MiB of memory, from two to eight. The same run then peaked at 328 to 352 MiB on all three nodes.
- **Cost.** Nodes with under 1.25 GiB send fewer copies at once, so their repairs may take longer. That was not measured.
- **Test.** `TestASmallHostSendsFewerSnapshotsAtOnce`.
