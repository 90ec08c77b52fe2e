# An old `_SUCCESS` vouched for later files

- **Found by** an independent test.
- **How it showed.** A failed append passed as finished if the files' names had no id of a Spark job.
- **Cause.** All such files counted as one job, and a marker is spent only by a job with no later file.
- **Fix.** Those that are older than the marker count as a job of their own.
- **Within one second.** Times were cut to seconds, so a quick job's files were not older than its marker. They are now compared as finely as the disk or store gives them.
- **What no fix removes.** If the times are equal, the folder is just what a copy leaves that writes the marker and a small file at once, and a large file later. `aws s3 sync` does that, so refusing it would refuse sound copies.
- **Cost.** A copy that does not keep times, and writes the marker between its files, needs `--assume-finished`. It cannot be told from a failed append.
- **Tests.** `TestAMarkerBetweenFilesThatShowNoJobDoesNotVouchForTheLater`, `TestAMarkerOfItsFilesSecondDoesNotVouchForLaterFiles`.
