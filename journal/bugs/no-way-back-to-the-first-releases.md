# The manual implied a way back to the first two releases

- **Found by** an independent test of upgrades, and repeated with both releases' real programs.
- **How it showed.** A node or coordinator that had only been started with the new program was refused by the old one. And with one coordinator of the first release missed, the other two elected no leader.
- **Cause.** Opening a data folder marks it with format 3, which the first two releases cannot read. The first release has no witnesses, so its restarted coordinators [must hear from the third](../cluster/waits-that-safety-needs.md).
- **Fix.** The manual now says both. Delaying the mark would need code that writes two old formats, only to keep old programs running.
- **Test.** None was added. `TestUpgradeFromTheThirdRelease` covers the way back that exists.
