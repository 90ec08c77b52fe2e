# Rules for jobs, balancing and status

Each rule is followed by the bugs that taught it.

- **Report only what is durable and still true.** Check each promise at the moment of reporting.
  - [A job called a table restored before its replicas had stored that, and a rebuild deleted it](../bugs/job-counts-a-table-not-yet-stored.md)
  - [A job counted a table whose shard was lost between its publishing and its report](../bugs/lost-shard-counts-as-restored.md)
  - [A restore succeeded on a cluster that was neither compact nor balanced](../bugs/success-past-the-bounds.md)
  - [A restore succeeded on what was planned, and not on what was so](../bugs/success-judged-by-the-plan.md)
  - [A restore succeeded past the balance bound beside drains, or just before a split](../bugs/success-past-the-bound-beside-drains-and-splits.md)
- **Changing a table in place is no exception to a restore's promises.** What is known to be equal saves a download, and never the reading.
  - [A rollback succeeded, and its table could not be read](../bugs/rollback-succeeds-over-rot.md)
  - [A rollback opened a table whose copies could not be repaired](../bugs/rollback-opens-a-shard-that-cannot-be-repaired.md)
  - [In a half-done upgrade, a rollback reported a table that nobody had read](../bugs/half-upgraded-rollback-reads-nothing.md)
  - [A promotion succeeded, in silence, while a third copy lacked its point](../bugs/promotion-hides-a-stale-copy.md)
  - [A rollback in place succeeded with 18 empty shards of 20](../bugs/rollback-ends-past-the-bounds.md)
- **Count all of a patch, by node, before the step that cannot be undone.** [The decision](../restore/room-for-patches.md) has the rule.
  - [A standby filled its disks with half a point](../bugs/standby-fills-its-disks.md)
  - [A rollback of many tables filled the disks, and gave up half way](../bugs/rollback-fills-the-disks.md)
  - [One full disk anywhere refused a rollback](../bugs/one-full-disk-refuses-a-rollback.md)
  - [A rollback kept every differing key in memory](../bugs/rollback-keeps-keys-in-memory.md)
- **A listing is complete, or an error.** Callers overlook a flag that says "incomplete".
  - [The tables of a new restore were left out with no word](../bugs/unlisted-tables.md)
- **A refusal is final, and a retry acts once.** Record the answer under the request's token, and bind the request to its target's identity.
  - [A refused removal of a coordinator happened afterwards](../bugs/refused-removal-acts-later.md)
  - [One `node remove` removed a node and then its replacement](../bugs/removal-takes-the-successor.md)
  - [A command's try could outlive the record of its answer](../bugs/try-outlives-its-answer.md)
- **Watch outcomes as well as causes.** A list of known causes misses the next one. "No progress" catches them all.
  - [A restore hung on a shard whose appointed leader never began](../bugs/sleeping-under-a-leader-that-never-began.md)
  - [`status` said that nothing was wrong with a cluster that needed an operator](../bugs/status-missed-outcomes.md)
  - [`status` listed shards that waited for witnesses as serving](../bugs/status-says-waiting-shards-serve.md)
  - [Bytes that arrived wrong counted as progress](../bugs/corrupting-path-stalls-a-restore.md)
  - [So did a trickle of them](../bugs/late-replicas-wait-for-a-crawling-store.md)
- **Choose again when a reason for the choice changes.** A shard is looked at only when something marks it.
  - [A shard waited for ever for the late replica that could not read the store](../bugs/rescuer-is-never-changed.md)
- **What cannot be undone needs lasting evidence.** Judge a fact about the whole job once, from all its nodes, and count no time in which a node had no work or held itself up.
  - [Sound nodes gave late replicas up to snapshots while the backup was readable](../bugs/late-replicas-given-up-needlessly.md)
- **Reports describe different moments.** One that has yet to arrive is no bad news.
  - [`shard_short_of_copy` flickered, and a job's progress dipped after a failover](../bugs/reports-arrive-in-any-order.md)
  - [A rebuilt shard was called lost again for a moment](../bugs/rebuilt-shard-lost-again.md)
- **Running does not mean useful.** A member may lag, be damaged, or have a full or frozen disk.
  - [`node maintain` called nodes safe to stop that were not](../bugs/safe-to-stop-was-not.md)
  - [A member that needed a snapshot counted as running](../bugs/lagging-member-counted-as-running.md)
  - [`node maintain` counted on a member whose disk had just frozen](../bugs/maintain-counted-on-a-frozen-disk.md)
- **Ask for a verdict, and combine no faults in the caller.** A new trouble is a condition of `NodeVerdict`, or a step of `Availability`.
  - [Which differences between the verdicts are deliberate](../cluster/verdicts.md)
- **One node stops no patch.** Its step that cannot be undone waits for proof that it can be finished, and only progress is a sign of life.
  - [One leader's broken path to the store stopped rollbacks, standbys and `diff`](../bugs/comparison-needs-every-leaders-path.md)
  - [A patch was committed without its holders, or waited for the wrong one](../bugs/one-holder-keeps-a-rollback-closed.md)
  - [One unavailable shard kept all the tables of a wave closed](../bugs/lost-shard-keeps-a-wave-closed.md)
  - [A stuck disk kept a failback's promotion from ending](../bugs/stuck-disk-hangs-a-failback.md)
  - [A new leader goes on only from what was recorded after it was staged](../restore/resuming-a-rollback.md)
  - [A resumed rollback counted its changes twice](../bugs/resumed-rollback-counts-twice.md)
  - [A standby of three nodes, with one away, took no new table](../bugs/standby-of-three-needs-all-for-a-new-table.md)
- **"Safe to stop" binds later decisions.** Plans, repair and balancing must all respect it.
  - [A plan placed shards on two nodes that had just been called safe to stop](../bugs/plan-ignores-new-maintenance.md)
  - [Repair deleted a voter while another member had been called safe to stop](../bugs/repair-beside-maintenance.md)
- **Do not wait for a quiet moment.** Under steady load it never comes. Let competing kinds of work take turns.
  - [A steady flow of table changes starved drops, renames, restores and backups](../bugs/steady-table-changes-starve.md)
  - [A shard did not split while its tables were steadily dropped](../bugs/steady-drops-starve-splits.md)
  - [A rollback of many tables kept a standing backup from adding points](../bugs/rollback-stops-all-points.md)
  - [A restore waited behind routine measurements](../bugs/restore-waits-for-routine-measurements.md)
- **The observer may be the one that paused.** Count a timeout in several ticks, and ask again before declaring a process gone.
  - [A leader that had been paused called live nodes away](../bugs/paused-leader-blames-nodes.md)
  - [After a pause, a live coordinator could be declared gone](../bugs/live-coordinator-declared-gone.md)
- **Charge a node only for its own delay.** An order or a report may be waiting in another process's queue.
  - [Healthy nodes were called failing during a very large restore](../scale/queues-and-blame.md)
- **Advice is part of the product.** Operators follow it, so test that doing so works and loses nothing.
  - [`status` advised dropping a table that the last disk had whole](../bugs/advice-drops-a-whole-table.md)
  - [`status` advised emptying the data folder of a node that had been replaced](../bugs/stale-advice-names-a-successor.md)
  - [A backup whose folder was emptied gave advice that could not work](../bugs/emptied-backup-folder.md)
  - [A drained node stayed drained on an empty folder](../bugs/emptied-node-stays-drained.md)
  - [A new cluster waited for its third coordinator, and did not say so](../bugs/founding-hides-the-absent-coordinator.md)
  - [After a restart, `status` called a returned node's old data the last copy](../bugs/sleeping-shards-alarm-over-a-returned-node.md)
- **Judge a node by the orders that it gets done.** A verdict for each cause misses the next one. The rule must also end a job when half or all of the nodes are slow.
  - [One live node kept a restore from ever ending](../restore/failing-nodes.md)
  - [One failed handover kept a mended node failing](../bugs/failed-handover-keeps-a-node-failing.md)
  - [A sound node that caught up was called failing](../bugs/catching-up-node-is-called-failing.md)
  - [A restore on overloaded machines gave up a sound node](../bugs/starved-node-is-called-cut-off.md)
- **Give up no zone for counts that are about to change.** Returning, draining and failing nodes skew the mean for a moment.
  - [A shard had two replicas in one zone after that zone's outage](../bugs/balancing-doubles-up-beside-a-drain.md)
  - [A node that failed briefly made shards double up in its zone](../bugs/failing-node-doubles-up.md)
- **Nothing that repeats may cost all shards.** Classify a shard when it changes, and test by counting reads at two sizes.
  - [After a large restore, the leader froze for 6 s in every 11](../scale/work-follows-change.md)
- **A call can outlive its leadership.** Check again under the lock before using the leader's view.
  - [A coordinator crashed when a node joined just as its leadership ended](../bugs/former-leader-starts-a-session.md)
- **What kills one leader kills the next.** Bound and check input where it is decoded, and let a panic end only its call or pause its job. So defer every unlock, and start goroutines through `base/parallel`.
  - [Why each kind of panic ends what it does](../cluster/surviving-panics.md)
  - [A misspelt node name crashed each leader](../bugs/unknown-node-crashes-the-leaders.md)
  - [One odd history entry crashed each leader, again after every restart](../bugs/odd-history-crashes-the-leaders.md)
  - [Large objects, and small ones that unpack, took gigabytes](../bugs/objects-exhaust-memory.md)
- **While something changes, every reader waits or says so.** A passing state is none of the lasting ones.
  - [`CreateTable` said that a table existed, and `Put` then said that it did not](../bugs/created-table-exists-and-does-not.md)
  - [A frozen cluster finished creating a table](../bugs/frozen-cluster-creates-a-table.md)
  - [`status` said that nothing was wrong while a shard that had lost a copy elected a leader](../bugs/status-hides-a-copy-lost-in-an-election.md)
  - [A frozen cluster refused a create with the reason for a taken name](../bugs/table-refusals-lose-their-reason.md)
  - [`table wait` passed half of a tenant if it began after the cancel](../bugs/wait-begun-after-a-cancel.md)
