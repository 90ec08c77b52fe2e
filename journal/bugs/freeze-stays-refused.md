# `freeze` stayed refused after its cause was mended

- **Found by** an independent test of the new rule that `freeze` checks the standing backup.
- **How it showed.** A lost object failed a point, and `freeze` was refused. After the advised `backup --full`, it was still refused with the old text, until the next point was due a day later.
- **Cause.** A job with a recorded failure was never asked for a point, so the refusal rested on an old try.
- **Fix.** `freeze` and `unfreeze` ask every standing backup that no operator has paused. Only a failure after the call counts.
- **Cost.** A refusal takes one try at a point, which after a failure compares every shard.
- **Test.** `TestAFreezeTriesAgainAStandingBackupWhoseLastPointFailed`.
