# A promoted cluster became its own repository's standby

- **Found by** an independent test.
- **How it showed.** Between a promotion and its first point, the failback's command with the wrong `--cluster` and `--discard-writes` hid the serving tables and lost every write since the promotion.
- **Cause.** The check asked who had added the newest point, and not who owns the repository.
- **Fix.** It asks the history. After a promotion that has not reached that repository, as with `--now` or from a copy, `--discard-writes` is refused too.
- **Cost.** To undo a mistaken `--now`, its writes must first be saved.
- **Tests.** `TestAPromotedClusterBecomesNoStandbyOfItsOwnRepository`, `TestAPromotedClusterTrustsNoRepositoryOfTheClusterThatItReplaced`.
