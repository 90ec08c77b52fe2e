# A clean stop beside paused peers failed, and blamed the disk

- **Found by** an independent test of clean stops.
- **How it showed.** Four of seven nodes were paused under writes, and another got SIGTERM. After 7 s it exited with 1, without closing its storage, and said to check its disk. No data was lost.
- **Cause.** The handover had 5 s, the wait for requests 2 s, and the whole stop their sum. Peers could hold both steps to their limits, which left no time to close.
  [Waiting for a paused caller](clean-stop-cuts-off-a-late-write.md) after a full handover left 0.4 s.
- **Fix.** The two steps share a deadline of 6 s. The same case now ends with status 0 after about 6.1 s.
- **Rejected.** A longer limit breaks the promise of seven seconds. A handover of 4 s would cut short one that can still succeed.
- **Cost.** After a handover of over 4 s, requests get between 1 and 2 s to end, where they had 2 s.
- **Test.** `TestSlowPeersLeaveAStopTimeToClose` in `process`.
