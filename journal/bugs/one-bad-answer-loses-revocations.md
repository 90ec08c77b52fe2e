# One bad answer from the store lost a backup's revocations

- **Found by** an independent test of clients and guards. After one flipped bit, or an outage of 9 s, as a restore read the list, it warned and succeeded, and a revoked client read and wrote.
- **Cause.** The list was judged by one reading, and every failure was only a warning, so that a lost list keeps no data from being restored. By reading, a backup that met such a bit would also have superseded the sound list with a shorter one.
- **Fix.** A list is damaged only if two readings say so, and lost or unreadable only if it fails twice with the root read in between. If the root fails too, the restore is refused, unless another location gave its list.
- **A failed fix** asked for an absent name instead of the root. An independent test of the fix showed that behind a gateway with its own page for 404, that refused every restore, and that 2 s of denials still passed for a lost list.
  Its replacement crashed the coordinators when a restore was repeated with its backup gone. CI caught that, in `TestAnEarlierSuccessIsRepeatedOnlyForTheSameBackup`.
- **Not chosen.** Refusing on every error that may pass. A bad sector under the list would then block the restore for good.
- **Tests.** `TestOneBadAnswerLosesNoName`, `TestUnreadRevocationsRefuseARestoreOnlyIfTheWholeStoreFails`.
- **Cost.** A list that cannot be read takes twice as long to give up. It still gives only a warning, as do two bad answers in a row.
