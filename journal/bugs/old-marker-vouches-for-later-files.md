# An old `_SUCCESS` vouched for later files

- **Found by** an independent test.
- **How it showed.** A failed append passed as finished if the files' names had no id of a Spark job.
- **Cause.** All such files counted as one job, and a marker is spent only by a job with no later file.
- **Fix.** Those that are older than the marker count as a job of their own.
- **Within one second.** Times were cut to seconds, so a quick job's files were not older than its marker. They are now compared as finely as the disk or store gives them.
- **With equal times,** as in a store that gives whole seconds, an append that failed hours later still passed. Files of the marker's second now count as the earlier job if no file follows within a minute.
- **Why an append within that minute stays.** Take two folders with `a` and `_SUCCESS` at second 0, and `b` at second 5. In one, a job wrote `a` and the marker, and a second job died after `b`.
  In the other, one job wrote both files and the marker, and `aws s3 sync` copied them in order of name, the larger `b` ending last. Names, bytes and times are equal, and they are all that `import` can read. So it must refuse both or neither.
  Refusing both, by counting every tie as earlier, would stop most such copies of a finished job that take over a second, and teach users to always pass `--assume-finished`. The same holds for any pause, so the minute only chooses which rare case is wrong.
- **Cost.** A copy that does not keep times, and writes the marker between its files, needs `--assume-finished`. So does one whose next file takes over a minute. Neither can be told from a failed append.
- **Tests.** `TestAMarkerBetweenFilesThatShowNoJobDoesNotVouchForTheLater`, `TestAMarkerOfItsFilesSecondDoesNotVouchForLaterFiles`, `TestAMarkerWithItsFilesTimeDoesNotVouchForFilesAfterAPause`, `TestACopyThatBeginsWithTheMarkerAndTakesLongPasses`.
