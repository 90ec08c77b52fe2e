# A burst of table changes ended with `outcome unknown` on a healthy cluster

**Found by** an independent test.

**How it showed.** Of 6,000 creates, renames or drops sent at once, 11 to 32% ended with `outcome unknown`, though none was cut off.

**Cause.** The catalog remembers the last 4,096 answers, and skips a try that began before the oldest, since it may be a repeat. A change that waited for its round
while so many others were answered counted as such a try. One that had begun could lose its answer while it waited for its shard.

**Fix.** The coordinator that runs a try follows its command: it sees every answer that is applied, and keeps this one's. While there is none, the try is proposed as one since the
present revision, and again if it is overtaken on the way. The catalog's rule is unchanged, so a try that is answered after that revision still skips every other.

**Rejected.** Keeping more answers only moves the limit.

**Cost.** Each command takes the catalog's lock twice more. Nothing new is stored. A command that reaches the leader only after 4,096 others were answered, as after a change of leader, still ends with `outcome unknown`.

**Tests.** `TestAChangeOutlastsTheAnswersThatAreGivenWhileItWaits` and `TestAWaitingTryDoesNotActAfterAnothersForgottenRefusal` in `coordinator`. On real processes, all 18,000 changes of three such bursts now succeed.
