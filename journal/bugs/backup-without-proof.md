# A backup or an import succeeded without its files

**Found by** independent tests of backups and stores, and of recovery.

**How it showed.** `backup` or `import` exited with 0, and `inspect --check` then found pages or files missing, after any of these:

- a gateway answered writes with its own page and status 200;
- the job paused in `commit`, and the store came back without some of its objects;
- a coordinator that lacked the share's mount took over in `commit`, and wrote the root onto its own disk;
- an import's share was unmounted and mounted again between two files.

**Cause.** Any 2xx counted as stored. `import` and `lab gen` never looked for their files. A job listed its data files once, never looked for its pages,
and checked nothing when `commit` was tried again. The directory store made every missing parent anew.

**Fix.** `finalize.Root` is the one way to store a root. Before every attempt at the write, the store client's own retries included, it reads the pages
back against their digests and finds every file in a listing at its size. Afterwards it reads the table pages and the root again. An answer to a write or
a deletion that has a body is passing trouble. A directory store never makes its own directory twice, and a job's steps never make it at all: only
`backup` and `job resume` do. A process without the mount therefore waits and says why.

**Tests.** `TestNoSpoiledRequestBreaksABackup` spoils each request of the three writers in turn, in five ways. Also `TestABackupThatLosesObjectsAsItCommitsFailsWithNoRoot`,
`TestABackupWaitsForItsFolderAndNeverMakesItAnew`, `TestAGatewaysPageIsPassingTrouble` and `TestAFolderThatHasGoneIsNeitherMadeAnewNorEmpty`.

**What failed.** Demanding an ETag of every write refused a small mock store that had worked before, and a web server's static page has an ETag anyway.
The body tells them apart, and the check before the root catches an empty answer. Holding the directory open would have kept its share from being unmounted.

**A test that was wrong.** The last step of `TestABackupIsAJob` removed the first object of a running backup, which may be a half-written upload or a
file of a piece that is then copied again. By reading, the old listing could not miss a named file that was removed so early. The step now removes a
file that the stored pages name. Its step with another writer's root now uses a valid root.

**Cost.** A job reads its pages once more, and the listing has moved from the end of `copy` into `commit`, where a cancel leaves the objects. An import
gains one listing request for each 1,000 files, and reads its pages. Each retry of the root repeats the check. A job whose whole folder is deleted pauses instead of failing.
