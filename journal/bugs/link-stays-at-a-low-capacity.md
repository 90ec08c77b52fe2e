# A link's governor could stay at a low capacity

- **Found by** package `budget`'s tests under the race detector, which shuffles simultaneous events and so deals the seeded random numbers differently. Without it, every run is nearly the same sample.
- **How it shows.** With 100 ms of delay that has another cause, work got under 0.85 of the link in about one of twenty runs (of 430), and 0.11 at worst.
  After a fall in capacity, the clients' p99 passed 100 ms in a third of 250 runs, and reached 186 ms in 200 more, of which one also used just under 0.85 of the link. Without the race detector it was 35 to 50 ms.
  At a restore's start, it passed 60 ms in 2 of 67 runs, and reached 65.
- **Likely cause of the first, not traced.** Such delay makes every step look queued, so one slow step ends a trial. The next trial then comes four times later.
- **[An attempt](link-stays-at-a-low-capacity.patch), not kept.** A trial ends only once the queue has grown. The worst of 155 runs got 0.69, but one in ten missed 0.85, and the median fell from 0.90 to 0.87. It was not run on real links.
- **Fixed** [later](../restore/foreign-delay.md). The fault after a fall was the model's.
- **Tests.** `TestALinksQueueIsShortOnceItHasBeenMeasured` and `TestALinksQueueIsShortWhileItIsFirstMeasured`, with the seeds that failed.
