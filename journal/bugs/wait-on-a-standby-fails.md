# A wait for a standby's tables failed when the source changed

- **Found by** an independent test.
- **How it showed.** Services that waited for a promotion got `ErrRestoreFailed` after a bulk load, a replacement or a drop at the source.
- **Cause.** A wait took the loss of a hidden table's id as proof of a cancel. A standby replaces and removes its tables in its ordinary work.
- **Fix.** A wait insists only on the tables of restores. A standby opens all of a point or none, so nothing of it can pass for the whole.
- **Cost.** A wait beside a standby that is cancelled and dropped goes on waiting.
- **Test.** `TestAWaitOnAStandbyOutlastsChangesAtTheSource`.
