# `recover --shard` preferred a stale member to a later kept copy

- **Found by** an independent test of recoveries.
- **How it showed.** The last member ran on an old snapshot, and a former member kept later writes. The shard went on from the snapshot, and the later copy was then deleted as spare.
- **Cause.** Kept copies were considered only if no member had one. A remnant also forgot where its log had ended, until its node restarted, and a member on an old disk counted entries that it only knew it had lost.
- **Fix** (`internal/coordinator/health/kept.go`). Once a record says that its shard is lost, members report their gen and the end of their log. The recovery gives that waiver, even in a dry run, waits for the reports, and takes the later copy.
- **A wrong guess** was that every lost shard has a waiver. Only changes to its tables gave one, so the first fix refused for ever, which passed for success since nothing was deleted.
- **Rejected.** Reporting it whenever a replica has no leader, which would add a report from every follower to every election.
- **Tests.** `TestAFormerMemberHasLaterWritesThanTheLastOne` in `test/e2e`, and `TestARecoveryTakesAKeptCopyThatIsLaterThanTheLastMember` in `internal/coordinator`.
- **Cost.** One field in the reports on lost shards. It takes effect with cluster version 5.
