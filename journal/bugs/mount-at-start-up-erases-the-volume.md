# A volume that was mounted as its process started was erased

- **Found by** reading the [first fix for late mounts](mount-under-a-running-process.md), and by an independent test of it. Earlier releases have it too.
- **How it showed.** A mount within a few milliseconds of the start lost the volume's databases, and no error was logged.
- **Cause.** The process found the bare mount point empty, and then cleared the databases' folders by path. It pinned them only later.
- **Fix** (`internal/storage/engine/open.go`). It pins the folders before it looks at them. A disk that has stored its identity also ignores the marker of an unfinished start, in case that one operation lands on it.
- **Tests.** `TestAVolumeThatAppearsWhileAnEmptyFolderIsOpenedIsLeftAlone` and `TestAStrayMarkerErasesNoDiskThatWasFinished` in `internal/storage/engine`.
- **Cost.** None.
