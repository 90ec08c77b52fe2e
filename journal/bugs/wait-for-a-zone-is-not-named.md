# A restore that waited for a zone said that other nodes took the work

- **Found by** an independent test, which turned a zone off in mid-restore.
- **How it showed.** Hidden tables waited for up to two minutes, and the progress line gave neither that cause nor a deadline.
- **Cause.** The line had one sentence for all absent nodes.
- **Fix.** It names the zone and the rest of the wait, from the function that sets the wait, and says that `job first` ends it for a table.
- **Cost.** None.
- **Test.** `TestAJobSaysHowLongItWaitsForAZone` in `test/simulation`.
