# In an outage, a writer waited one timeout for every 16 tables

- **Found by** an independent test.
- **How it showed.** `load` of 800 small tables took 50 s to fail with `--timeout 1s`, in silence.
- **Cause.** Each table of a chunk is a request with a timeout of its own, and later ones were still sent after a failure.
- **Fix.** Once one has gone unanswered, the chunk's other tables are listed as not sent.
- **Cost.** None.
- **Test.** `TestAWriterOfManyTablesGivesUpAfterOneTimeout`.
