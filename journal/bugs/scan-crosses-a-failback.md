# A scan went on across a failback

- **Found by** an independent test.
- **How it showed.** A scan that asked for no page while its table was hidden printed discarded writes beside the new cluster's pairs, and exited with 0.
- **Cause.** A standby that replaces tables changes their pairs in place, as a rollback does, but left them their ids.
- **Fix.** The promotion gives each adopted table a new id, from cluster version 7 on. A standby that is cancelled before its first point has changed nothing, and keeps them.
- **Test.** `TestNoScanGoesOnAcrossAFailback`.
