# One bad answer from the store lost a backup's revocations

- **Found by** an independent test of clients and guards. After one flipped bit, or an outage of 9 s, as a restore read the list, it warned and succeeded, and a revoked client read and wrote.
- **Cause.** The list was judged by one reading, and every failure was only a warning, so that a lost list keeps no data from being restored. By reading, a backup that met such a bit would also have superseded the sound list with a shorter one.
- **Fix.** A list is at fault only if it fails twice, with an answer for another name in between. If that fails too, the restore is refused, unless another location gave its list.
- **Not chosen.** Refusing on every error that may pass. A bad sector under the list would then block the restore for good.
- **Tests.** `TestOneBadAnswerLosesNoName`, `TestAnOutageIsToldFromAnUnreadableList`, `TestARestoreIsRefusedIfTheStoreFailsAsItReadsRevocations`.
- **Cost.** A list that cannot be read takes twice as long to give up. It still gives only a warning, as do two bad answers in a row.
