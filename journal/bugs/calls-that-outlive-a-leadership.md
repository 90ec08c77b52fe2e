# A former leader could crash in `recover --shard`, and could still change the catalog

- **Found by** a search for more faults like [an earlier one](former-leader-starts-a-session.md). Neither has been seen on real processes: each needs a leadership to end within one call.
- **The search.** The coordinator's handlers of jobs, tables, nodes, listings, sessions and shards' recovery were read for what they do after taking the lock again.
  A temporary probe in `test/simulation` then deposed leaders at random, and called about 45 functions that those handlers use on the former view, while its successors changed the catalog. Only one panicked.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `recover --shard` panics | The end of the sessions marks every shard to be classified. The search for lost shards did that without checking the leadership, and met one that had been deleted since | Classifying passes over a deleted shard | `TestAFormerLeaderLooksForLostShardsAfterOneIsDeleted` |
| A leader that had resigned at a node's hello could still commit | Its log stayed open until its tasks had ended. Every node seems to be away by then, so a `recover --gone` that was under way would have passed for a live node | It proposes nothing | `TestALeaderThatHasResignedProposesNothing` |

- **What held.** No task starts once the leadership has ended, and a change is final only under its token. Listings, `status`, `node maintain` and leave to delete check the leadership under the lock.
