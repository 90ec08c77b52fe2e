# A prune deleted the point of a restore that had no hold

**Found by** an independent test of recovery points.

**How it showed.** A mirror was unreadable as a restore began. The job later read it, and a prune there deleted its point.

**Cause.** Holds were tried once, and only where the point could be read at the start.

**Fix.** The leader tries again at each URL without a hold, at least every 10 s, while the job needs its point. A restore that gets no hold at all is refused. With `--without-hold` it goes ahead, and opens tables only with three copies.

**Cost.** Restores from a read-only repository need that flag, and their tables open at the end of their load, whatever `--ready-copies` says. A store whose writes hang delays the refusal by a minute.

**A fix that fell short.** At first such a restore went ahead with a warning, and a prune could still stop it. We had argued that refusing would rule out locked copies, which may be all that a disaster leaves. It only rules out using them unasked.

**Test.** `TestARestoreWithoutAHoldOpensNoTableEarlyAndTakesItLater`.
