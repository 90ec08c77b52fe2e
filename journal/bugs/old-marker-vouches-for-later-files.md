# An old `_SUCCESS` vouched for later files

- **Found by** an independent test.
- **How it showed.** A failed append passed as finished if the files' names had no id of a Spark job.
- **Cause.** All such files counted as one job, and a marker is spent only by a job with no later file.
- **Fix.** Those that are older than the marker count as a job of their own.
- **Cost.** A copy that does not keep times, and writes the marker between its files, needs `--assume-finished`. It cannot be told from a failed append.
- **Tests.** `TestAMarkerBetweenFilesThatShowNoJobDoesNotVouchForTheLater`.
