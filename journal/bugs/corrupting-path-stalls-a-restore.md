# One node whose path to the store corrupted data kept a restore from ending

- **Found by** an independent test, which flipped a bit in every answer to one node of six.
- **How it showed.** A restore of 8 s had not ended after 170 s. The node fetched the same files again and again, and `status` said that nothing was wrong. No bad byte was accepted.
- **Cause.** Each piece that arrived whole ended the node's streak of failures, so with files of several pieces the store never counted as cut off.
- **Fix.** The node counts whole files: one up for each wrong one that is no step towards proving damage, and one down for each right one. From three, the store counts as cut off, so the node copies from peers, gives late replicas up, and is named.
  A file with bytes from both that path and a peer no longer counts against the peer. That had made such a file come from the store alone, for ever.
- **Cost.** A file must arrive wrong twice before it counts, or six times if it is always wrong in the same way. That restore now takes 15 s.
- **Test.** `TestARestoreGetsRoundAPathThatCorruptsEveryAnswerAndNamesIt` in `test/whole`.
