# A hung write to a folder kept its cut's views open

**Found by** an independent test of backups, by reading.

**How it showed.** After the cut had ended, the node kept its views, and so every file that they pinned, for as long as the write hung.

**Cause.** Views were closed only after all of a cut's writers had returned.

**Fix.** They are closed once nothing reads them. An upload needs only its own buffer.

**Test.** `TestAHungUploadKeepsNoViewOfAnEndedCut`.
