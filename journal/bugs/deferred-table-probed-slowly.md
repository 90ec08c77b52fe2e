# A job stayed paused for minutes after a refused file was served again

- **Found by** an independent test of jobs.
- **How it showed.** One file of a table of 4,000 was denied for 8 s, in a store that answers in 30 ms. The job went on two minutes after the file was served again.
- **Cause.** A [deferred table](archived-files-hold-up-other-tables.md) comes back once all its files are served. The leader asked for 32 tables at once, but for each one's files in turn.
- **Fix.** It has 64 requests in flight, whichever tables they are for. Within a table it starts with one and doubles, so a table that is still refused costs one request on a turn, as before. The same job now ends 8 s after the trouble.
- **Rejected.** Bringing the table back once the refused file is served: during a gradual thaw it would be deferred, and downloaded, over and over.
- **Cost.** Up to 63 requests past a refused file. The wait still grows with the table: about a second for each 2,000 files at 30 ms. Meanwhile the job's reason names the old refusal, and no other table is deferred.
- **Test.** `TestOneTablesFilesAreProbedTogether` in `manifest`.
