# `export --from-disk` could call a half-changed table whole

- **Found by** reading, before any release had it.
- **How it showed.** A shard with a table in mid-switch was absorbed, and the best copy had only logged that merge. The replay of that log knew nothing of the absorbed shard's fences, so it showed no switch.
- **Fix.** Each part of a replayed shard keeps the fences that its stored state had.
- **Tests.** `TestADiskShowsASwitchThroughAMergeThatItHasOnlyLogged`, `TestNoExportFromDisksHasAHalfChangedTable`.
