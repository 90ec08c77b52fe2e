# Two recoveries around one backup kept only one point

- **Found by** reading.
- **How it showed.** A point was cut after one recovery, and stored after a second. A prune then deleted the point from before the first.
- **Cause.** A cluster remembers only its last recovery, and the history learnt of one only with the next point. The late point put that off, for both.
- **Fix.** A backup records any recovery in the history before its cut, and begins again if another has come since. That cannot be done while a second job is storing a point from before the recovery, so such a point ends its tenure itself.
- **Cost.** One more entry for each recovery. Beside two backups, a standby may pause one point sooner, and a prune keep one more.
- **Test.** `TestEachOfTwoRecoveriesKeepsThePointBeforeIt`, with ten orders of two points and two recoveries.
