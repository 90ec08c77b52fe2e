# The advice for getting one dropped table back replaced all the others

- **Found by** an independent test of the operator's commands.
- **How it showed.** After `restore --replace --id X`, one table was dropped. The same command was refused with "choose another --id to restore them again". Doing so replaced all four tables, and deleted later writes.
- **Cause.** The advice was written for a plain restore, which refuses names that exist. With `--replace`, a new id lifts the guard against replacing twice.
- **Fix.** It says to name just those tables with `--tables`. Each refusal that advises another id for a replacement also says that later writes would be lost.
- **Test.** `TestAdviceToChangeTheIdOfAReplacementKeepsLaterWrites`, which also follows the advice.
