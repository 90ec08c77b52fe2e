# A rollback goes on under a new leader

**The problem.** An independent test restarted the leading coordinator when a rollback had compared 65% of its table. The job fell to 0%,
since its held ranges and staged files were listed only in the leader's memory. A comparison takes 20 minutes for 360 GB, so a large rollback
could not end while the lead changed more often than that. `job resume --from`, and four failures to stage a file, did the same.

## Options

| Option | Why, or why not |
|---|---|
| Ask the nodes for their held parts and files, as a backup finds its cut | Wrong. Writes pass through the leader, so a node counts as patched some keys whose writes died with it. It never reports those again, and the table opens wrong |
| Stop the comparison now and then, and record all | Each stop throws away what the nodes have read ahead, which is most of a small job |
| Record ranges once their writes are staged, while the comparison runs | Chosen |

## The design

`rewind_progress.go` has the invariants. From time to time the leader waits until the stager is idle, and appends the new ranges and files to the job's
record. Catching up makes a node count more keys as patched, and is never recorded. Instead each attempt has an id, and a node sends a later
key again to any attempt that it has not sent it to. With one id for all, `TestARollbackThatGoesOnUnderNewLeadersUndoesEveryWrite` opens a table that differs from the backup.

My first design left the nodes alone, and withdrew a wave from the record before it caught up. That was safe, but a wave is often the whole job,
so a leader that died just after the comparison still lost all of it.

An entry is due after a fiftieth of the job's bytes, or a minute. Spacing them by time alone was a wrong guess: replies come in bursts, so all
but a burst's first waited for the next burst, and the test's job read its backup twice. Entries stay encoded in the record,
which the job copies several times during each pause.

## Costs and limits

- The leader takes no replies while it waits for the stager. Entries are spaced so that this is at most a tenth of the time. A comparison of under a second records nothing.
- Each entry ends a file, so a patch has more and smaller ones.
- The record holds 4 MiB, or about 30,000 ranges. Any others are compared again.
- It needs cluster version 7. A switch in doubt, a patch that did not fit, and eight attempts in a row without progress begin a new patch.
- A standby's comparison is not recorded, and neither is the reading of shards that follows a rollback's.
  A new leader compares a standby's point again, which loses only time. The same design would fit, but a standby also checks its tables' totals and read-back sum over the whole round, so those would need recording too.
