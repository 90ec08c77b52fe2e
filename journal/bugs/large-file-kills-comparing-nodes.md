# One large data file got comparing nodes killed for memory (in part)

- **Found by** an independent test, with no fault, in real memory cgroups.
- **How it showed.** A rollback or `diff` against a file of 291 MB got two of three nodes of 512 MiB killed, and again after each restart.
- **Cause.** A comparison holds a whole data file, and past 256 MiB its buffer doubles. The limit on memory only decided how many ran at once.
- **Fix.** A node refuses a comparison that needs a file which it cannot hold, and names the file and the memory that it needs. The reproduction's rollback then loads the table instead, and nodes peak at 87 MiB.
- **Still open.** Such a file should be compared in pieces. Commands that check or copy files also hold each whole.
- **Cost.** A file of over 256 MiB needs four times its size, which is a little more than some would have taken.
- **Test.** `TestAFileIsComparedInLessMemoryThanItsSize` is marked, and wants the refusal meanwhile.
