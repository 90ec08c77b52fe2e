# Two copies that each lacked another object stopped a standby, `diff` and the rollback of a range

- **Found by** an independent test. The sixth release has it too.
- **How it showed.** Every file was whole at one of two URLs, and a plain restore succeeded. Comparisons and a standby called the backup damaged.
- **Cause.** They turned to the next mirror for a whole read, such as all of a file's change lists, so one mirror had to have them all.
- **Fix.** If two or more mirrors fail for a missing or wrong extent, the read is tried once more with those together, extent by extent.
- **Cost.** None while one mirror is whole. Damage that all copies share is read once more before it is reported.
- **Test.** `TestMirrorsThatEachLackAnotherExtentAddUp` in `diff`.
