# Half-finished copies of fourth-release repositories lost track of missing points

**Found by** the [seeded test of chains of copies](../testing/chains-of-copies.md).

| How it showed | Cause | Fix |
|---|---|---|
| After a take-over from half a copy, and a new point, `--as-of` skipped the points that had never arrived. If the destination had them, they were set aside | The new history ended with the source's last point, not with the one that it awaited | It ends with the awaited one, and has the gap |
| A take-over succeeded, but restores still waited for a point of the replaced history | Only points that had arrived counted as a difference | Awaited ones count too, and are set aside |
| `--as-of` skipped a point that had never arrived, once the earlier ones had been pruned and copied back | With no earlier point there seemed to be no gap, so the point's name was deleted | The name stays until the point arrives or its source gives it up |
| A copy from half a copy opened a gap in the whole original | The awaited points counted as newer than any that the original had | They do not |
| Points that a take-over from half a copy had set aside stayed so after a copy from the original | The histories were equal, so nothing was stored | The source's points count again in that case too |

**Failed fixes.** At first only the history's newest point was moved on, and not its last term's. The same test showed that a later take-over back to that term's end then changed nothing.
Moving both made the copy store the same entry for ever, since the destination was then ahead of its source. The two are now compared with the awaited point, and an entry that changes nothing is an error.
The first fix [guessed the owner](take-over-from-half-a-copy-names-the-wrong-owner.md), so such a take-over is now refused instead.

**Cost.** The second case gives the destination a history, like any take-over that changes something.

**Tests.** `TestATakeOverEndsTheWaitForAReplacedPoint`, `TestAPruneForgetsNoPointThatNeverArrived`, `TestHalfACopyOpensNoGapInItsOriginal`, `TestHalfACopySetsNoPointOfALongerOneAside`.
