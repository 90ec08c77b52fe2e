# A planned move hung beside a standing backup with a selection

- **Found by** an independent test.
- **How it showed.** The standing backup had `--exclude`, and the manual's last backup has none. The promotion then waited without end while the old cluster was frozen, or else the failback was refused.
- **Cause.** That backup added a point of all tables. Every later standing point lacked tables that an earlier point had, which no standby or restore accepts.
- **Fix.** Beside such a job, no request adds a wider point. At first `--tables '*'` still could, and stopped standbys just the same. One with no patterns gets the job's if the cluster is frozen, and its report says what is left out. Otherwise it is refused, with the flags to repeat.
- **Options that lost.** A refusal in a frozen cluster comes after the outage has begun. To take the job's patterns always would shrink a scheduled backup unnoticed. To let readers accept the narrower points would drop tables from a standby that has applied the wider one.
- **Cost.** A backup of other tables needs another URL. A repository that already has a wider point still refuses the narrower ones, which do lack its tables.
- **Tests.** `TestAMoveAndItsFailbackWorkBesideASelectiveStandingBackup`, `TestNoWiderPointIsAddedBesideAStandingBackup`.

**A regression of that fix,** found by another independent test. The inherited patterns were checked as a new job's, so the last backup was refused, with the cluster frozen, once one of their tables had been dropped. Patterns that a standing backup is using need not match (`TestAMoveWorksAfterATableThatTheStandingBackupNamesIsDropped`).
