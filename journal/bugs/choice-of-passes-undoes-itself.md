# With one ready copy, a node opened thousands of connections a second

- **Found by** `lab chaos --ready-copies 1`, in seeds 480003 and 480008 of the first twelve.
- **How it showed.** One node passed 512 MiB. A peer logged 20,000 failed TLS handshakes, and the lab ran out of descriptors. No answer was wrong.
- **Cause.** During a trial of sharing, a job with one copy loads in one pass. It judged whether it had one copy by the last shard in its queue, and the choice reorders that queue.
  With a small table's shard last, which has two copies, each round undid the one before. That ended some watches of peers and began others, and each ending woke the scheduler again.
- **Fix.** The job remembers that it has seen a shard with one copy.
- **Wrong guess.** A leader that sent and cancelled snapshots.
- **Why it lasted.** Chaos had run almost only with the default. Seeds now choose the setting.
- **Test.** `TestTheChoiceOfPassesDoesNotUndoItself` in `load`.
