# A key did not serve for 15 s behind a leader with slow syncs

- **Found by** `lab chaos --trial 'slow syncs'`, once in a replay of seed 460118 and once in seed 4, both on a very busy machine.
- **How it showed.** With syncs of 2 s, writes to one shard timed out for 20 s. Its reads took 3 to 4 s, or timed out too. The node never counted as stalled, as each write did return.
- **Cause**, from the history and from reading. Other shards' syncs are ahead in the queue, so a round of the leader takes up to 4 s. The order to hand over comes after 5 to 9 s.
  The leader then paused for 0.1 s, in which it took the next write, and so the pause lasted a whole round. Each round also stored new writes before it applied the committed ones, which reads wait for.
- **Fix.** A leader on a slow disk does first what needs no sync: it hands over without the pause, and applies before it stores.
- **Gain.** On three nodes with 32 writers and 2 s syncs on one, the longest gap in a key's writes was 12.7, 10.1 and 12.3 s before, and 9.1, 8.5 and 8.3 s after, in runs side by side.
  Reads were not slow in that trial, before or after, so the second change is shown only by its test.
- **Not explained.** That accounts for one round or two. The logs do not show where the rest of the 20 s went. [A later failure](slow-leader-waits-for-attaches.md) shows a likely place.
- **Tests.** `TestASlowLeaderHandsOverBeforeItTakesAnotherWrite` and `TestAWriteToASlowDiskHoldsUpNoRead`.
