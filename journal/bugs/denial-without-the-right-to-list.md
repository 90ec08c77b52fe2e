# Without the right to list, a denied file failed its table

**Found by** a review of the restore's promises.

**How it showed.** With only `s3:GetObject`, files that were denied to every node failed their tables, and the job said that the backup was damaged. It should have paused, and gone on by itself.

**Cause.** To such a caller S3 gives the same `403 AccessDenied` for a missing object as for a denied one. Nodes took that answer for absence if the store also denied a made-up name.

**A wrong guess.** We had called this impossible to fix, since a missing file must fail the job and a denied one pause it. But an answer that can mean either proves
neither. The real obstacle was that a pause held up the other tables, until [refused tables could be deferred](archived-files-hold-up-other-tables.md).

**Fix.** A denial is never damage. The file is named with both possible causes, its table stays hidden, the others finish, and the job pauses until the file is served.

**Cost.** Without `s3:ListBucket`, a file that is really missing pauses the job instead of failing it, so `restore` waits where it exited with 1. Grant that right to get the failure.

**Tests.** `TestADenialWithoutTheRightToListPausesTheJob` in `test/e2e`. `TestMissingFilesWithoutTheRightToList` wanted the opposite outcome from the same answers. It now wants the pause,
the other tables done, and the job's end with no command once the files are back.
