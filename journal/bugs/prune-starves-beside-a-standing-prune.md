# `backups prune` never ended beside a standing backup that pruned

- **Found by** an independent test.
- **How it showed.** From a distant machine, the command ran without end and printed nothing.
- **Cause.** A prune's last reading counts only if no other prune has deleted its hold meanwhile, and it started again without a limit. A standing backup's prunes came faster than one reading took.
- **Fix.** A standing backup's prune first gives such a hold 20 s to go by itself. It then deletes it as before, so safety rests on no clock. A reading that is interrupted 16 times ends the command, which says why. The points are gone by then, and the other prunes delete their objects.
- **Cost.** A killed prune delays one of the standing backup's by 20 s.
- **Test.** `TestAnOperatorsSlowPruneEndsBesideAStandingBackups`, `TestAPruneThatOthersKeepInterruptingEndsAndSaysSo`.
