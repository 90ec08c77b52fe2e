# A failback advised discarding writes that it could not check

- **Found by** an independent reading, and then reproduced.
- **How it showed.** While the store with the old cluster's last backup did not answer, `restore --follow --replace` said that its writes might not be saved, and offered `--discard-writes`.
- **Cause.** Every failure of the check had the same advice.
- **Fix.** Only a difference, or a backup that is damaged or absent, offers that flag. Any other failure says to repeat the command.
- **Cost.** None.
- **Test.** `TestAFailbackThatCannotCheckItsWritesAdvisesNoDiscard`.
