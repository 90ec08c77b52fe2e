# `job promote --frozen` was dropped in silence until an upgrade was finished

- **Found by** an independent test, and by a reader of the manual. No release has it.
- **How it showed.** At cluster version 6 the promotion opened a point that was not frozen, and took the repository over. Only a command that was still attached failed afterwards.
- **Cause.** The catalog cannot record the flag before version 7, so the leader left it out.
- **Fix.** The command is refused, and names both ways to go on.
- **Cost.** A planned move to a standby whose upgrade is not finished goes without that guard.
- **Test.** `TestAPlannedMovesFlagIsRefusedBeforeAnUpgradeIsFinished`.
