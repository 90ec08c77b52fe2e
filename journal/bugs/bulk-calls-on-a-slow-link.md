# On a slow link, `load` wrote nothing, and with `--repeat-unknown` never ended

- **Found by** an independent test of batches.
- **How it showed.** 9 MB over 2 Mbit/s should take 40 s. After 140 s the load had sent 34 MB, written nothing and said nothing. `GetMany` failed every key likewise.
- **Cause.** Eight requests of 1 or 2 MiB shared the link, each with one timeout that includes its transfer, so all ran out together. `load` repeated them without bound.
- **Fix.** The client keeps a window for each direction, of what its link carries in a tenth of the timeout. It begins at 256 KiB. `load` says when it repeats, and stops after five repeats without progress.
  `GetMany` also puts off the keys of shards that are down until it has read the others, since waiting for them used up a caller's deadline.
- **Rejected.** Extending the timeout while bytes move: retries at a shard that is down move bytes too, and so do a client's other calls.
- **Cost.** A new client takes three more round trips to reach full size. A single value, or the keys of one group, must still cross within the timeout.
- **Tests.** `TestAWindowFitsItsLink`, `TestBulkCallsBeginWithRequestsThatASlowLinkCanCarry` and `TestAShardThatIsDownTakesNoneOfTheOtherKeysTime` in `client`; `TestALoadWhoseRepeatsGetNowhereEnds` in `cli`.
