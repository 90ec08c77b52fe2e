# A link's limit follows a fall in capacity late

- **Found by** a test that [the pacer's rewrite had lost](../testing/restored-demands.md).
- **How it shows.** After a fall from 100 to 40 MB/s, the link is congested for 6.6 s. The test allows 2.
- **Cause.** A fall must last 3 s before it counts, since it may be a stall. The limit is then lifted, and the fall must last 3 s again.
- **[An attempt](link-follows-a-fall-late.patch), not kept.** The limit follows a fall as soon as four steps agree. After 3 s it is lifted, and two steps then confirm the new capacity or the old.
  It was run in package `budget`'s simulation of a link's queue, for 21 s and with six seeds:

  | | A fall: queue over 100 ms for | A stall of 1.5 s: share of the link used |
  |---|---|---|
  | As it is | 8.5 to 8.9 s | 0.85 |
  | The attempt | 4.6 to 5.1 s | 0.80 |
  | Also while some work waits for the rate | 4.4 to 4.8 s | 0.80 |
  | Likewise, after any seven steps | 4.9 to 5.3 s | 0.79 |

  So it misses the 2 s, and each passing stall costs the restore another second. It also fails the marked test's other bound, of 88.1% of the link, since each measurement is followed by a drain.
- **Left to try.** Each lift of the limit fills the queue again. A measurement just above the limit would not.
- **Test.** `TestLinkGovernorKeepsItsLimitForLaterWorkUnlessTheCapacityHasFallen`, which passes with [the later governor](../restore/clients-first-on-links.md).
