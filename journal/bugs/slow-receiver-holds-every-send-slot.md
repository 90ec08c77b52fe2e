# A slow receiver held up a small node's copies to all others

- **Found by** an independent test with a slow link.
- **How it showed.** Nodes had 400 MiB. One joined behind 2 Mbit/s, and another returned empty. Shards of 6 MB that did not involve the slow node stayed on two copies for over 30 s.
- **Cause.** [An unreleased fix](sends-pass-a-small-nodes-memory.md) left such nodes two slots for sending snapshots, and one receiver could hold both.
- **Fix.** One receiver may hold all but one of a sender's slots.
- **Cost.** A node with under 480 MiB sends one snapshot at a time to each receiver, and a large node seven instead of eight. That was not measured. Two slow receivers can still hold every slot.
- **Test.** `TestNoReceiverTakesEverySendSlot`.
