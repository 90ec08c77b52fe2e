# A node on an old disk forgot a freeze, and the frozen cluster acknowledged a write

- **Found by** an independent test.
- **How it showed.** One member of a shard was cut off during the freeze. A second later restarted on an older snapshot, while the third and the coordinators were down. The first two committed a write that the last backup lacked.
- **Cause.** Two members' word that they had stored the freeze counted as proof. Unlike a vote, it was not witnessed, so the witnesses vouched for the older disk.
- **Fix.** A node has a stamp witnessed after it stores a freeze, and reports until then that this is pending. Beside a member that is unaware, such a node counts as unaware too. An older disk then fails its proof, and must hear from the member that knows.
- **Rejected.** Withholding the count until it is witnessed. A freeze would then wait for witnesses even when all three members know.
- **Cost.** With a member away, `freeze` takes one more round of the witnesses, and one more report. Nodes of the sixth release report nothing of it, and count as before.
- **Test.** `TestAnOldDiskDoesNotUndoAFreeze`.
