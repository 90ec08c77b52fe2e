# A `--take-over` that was refused had taken the repository over

- **Found by** an independent test. The limit of four backups refused the command, and the owner's backups stopped all the same.
- **Cause.** The limit was checked before the store was tried, which can take long, and again after the take-over.
- **Fix.** It is also checked just before the take-over. If a backup begins during those few requests, the refusal says that the repository has been taken over. To hold a lock across them would let one slow store stop every other command.
- **Cost.** None.
- **Test.** `TestATakeOverThatIsRefusedTakesNothing`.
