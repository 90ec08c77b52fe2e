# A restore from `rclone serve s3` never ended

**Found by** an independent test of backups and stores.

**How it showed.** A backup with a 22 MB file stayed at 0 bytes, paused with "the store answered with another range than was asked for".

**Cause.** rclone 1.73.3 answers a range with the right bytes and `Content-Range`, but with status 200. The header was read only on a 206.

**Fix.** It is read on a 200 too, and must name the offset that was asked for. Every file's hash is checked as before.

**Test.** `TestARangeMayComeWithStatus200`. **Cost.** None.
