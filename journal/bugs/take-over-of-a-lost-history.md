# A take-over of a lost history could be undone

**Found by** a second independent test of the fixes to repositories.

**How it showed.** A repository with a rehearsal's point lost `history/`, and was put right by a copy's take-over. A plain copy or a mirror then brought the rehearsal back.

**Cause.** The rejected terms were inferred from the roots, and matched no real one. The first fix relied on the points that were set aside, which copies do not pass on and a mirror need not have.

**Fix.** An inferred term also rejects its cluster's real ones, while it is newer than the history. The owner's count only if they end no later than it does, so the owner can go on in the source.

**Test.** `TestATakeOverOfALostHistoryIsPassedOn`.
