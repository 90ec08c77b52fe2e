# A clock that ran fast had a standing backup delete points that its rules should keep

- **Found by** reading, as what [an earlier fix](wrong-clock-displaces-old-points.md) left open.
- **Cause.** A prune leaves points alone that are dated after its clock, but a standing backup's prune has the very clock that dated them.
- **Fix.** A prune also reads the `Date` of the store's answers. If its own clock is over 15 minutes ahead of that, it goes by the store's, so the misdated points stay and count for no rule. A standing backup reports that as `prune_failed`.
- **Still open, with no fix possible.** A folder gives no time, and one time server may set the store's clock too. Every clock then shows just what it would if that much time had passed, and in that case the points must go. A gap still counts for at most a sixteenth of `--keep-within`.
- **Cost.** A store whose clock is over 15 minutes slow keeps points that much longer, and has `status` say so.
- **Test.** `TestAClockThatRunsFastExpiresNoPoint`.
