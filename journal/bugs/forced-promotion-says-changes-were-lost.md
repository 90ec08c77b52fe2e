# A forced promotion said that changes were lost

- **Found by** a review of [the fix that gives a stuck point up](forced-promotion-waits-for-full-disks.md).
- **How it showed.** Full disks held a point up, and `job promote --now --force` opened the tables. The summary said that both copies of some changes were lost, which sends the operator after broken disks. It also said how recently each pair had been read back, although the last writes never were.
- **Cause.** The forced promotion reused the catalog's step for a patch whose file is lost, and that step wrote its own reason.
- **Fix.** The reason now says what the step does: the writing of the point was given up before it had ended. The leader's log still names a lost file. Tables that are in doubt get no `Last read` line.
- **Rejected.** A reason in the command would need cluster version 7, and so leave the wrong one until then.
- **Cost.** None.
- **Test.** `TestAForcedPromotionGivesUpAPointThatFullDisksCannotTake`.
