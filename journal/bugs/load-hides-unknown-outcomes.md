# `load` said that nothing was changed of writes that were applied

- **Found by** an independent test of the data commands, with Ctrl-C during `load --repeat-unknown`. Another found that `load` ignored signals while its input was idle, and so died without saying how far it had got.
- **Cause.** Only the last try's error was kept, and a `WriteError` showed only its first write. The reader took no context.
- **Fix.** An outcome stays unknown until its repeat succeeds, and `WriteError` counts and shows such writes first. The wait for input ends with the command. A line that declares a missing table now fails too.
- **Tests.** `TestAnOutcomeStaysUnknownIfItsRepeatIsRefused`, `TestACancelEndsTheWaitForIdleInput` and `TestALoadSaysWhatItWrote`.
- **Cost.** One read for each empty table that the input declares.
