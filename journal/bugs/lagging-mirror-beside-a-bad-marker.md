# A lagging mirror won when the main repository's marker was rotten, lost or unmounted

**Found by** an independent test of recovery points.

**How it showed.** `restore main --mirror offsite` succeeded with the mirror's older point, though the main repository had a sound newer one.

**Cause.** A missing marker, or one with another key's id, counted as proof that a URL held no points.

**Fix.** Only a bucket whose listing shows none, a bucket that does not exist, or a single backup counts. So a restore that names a lost folder now needs `--point`, which the refusal gives.

**Test.** `TestAMirrorGivesNoOlderOrUnrelatedPoint`, which used to accept an empty folder.
