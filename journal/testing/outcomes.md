# What became of the faults that were known at the fourth release

A review of the manual, the tests and the history listed these faults. Each outcome comes from its record, and nothing was run again for this table.
"Needed for safety" rests on an argument that going on could lose data or answer wrongly. A "limit" rests on an argument that no fix can remove it, and a "missing feature" was neither promised nor tried. A "known issue" has a marked test, and "not fixed" means that it was left.

| Kind | Fault | Outcome | Record |
|---|---|---|---|
| Loses data or answers wrongly | A cluster that lost five disks looked new | **Fixed.** Only an operator founds a cluster. | [lost-cluster-passes-for-new](../bugs/lost-cluster-passes-for-new.md) |
| Loses data or answers wrongly | A prune kept a rotten point over a sound one | **Fixed.** Prunes read the data. | [prune-keeps-a-damaged-point](../bugs/prune-keeps-a-damaged-point.md) |
| Loses data or answers wrongly | A new authority made an old cluster look new | **Fixed.** | [new-authority-reopens-founding](../bugs/new-authority-reopens-founding.md) |
| Loses data or answers wrongly | Daily retention kept an incomplete point | **Fixed.** | [prune-keeps-a-damaged-point](../bugs/prune-keeps-a-damaged-point.md) |
| Loses data or answers wrongly | A copy trusted rot at its destination | **Fixed.** It reads and mends the destination. | [copy-passes-a-rotten-destination](../bugs/copy-passes-a-rotten-destination.md) |
| Loses data or answers wrongly | Two clusters took turns in one repository | **Fixed.** A former owner needs `--take-over`. | [two-owners-alternate](../bugs/two-owners-alternate.md) |
| Loses data or answers wrongly | A backup goes beneath an unmounted share | **Fixed** wherever a trace shows it. A first backup to an unlisted bare mount point is a **limit**. | [backup-to-an-unmounted-share](../bugs/backup-to-an-unmounted-share.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Loses data or answers wrongly | A table that opened early is lost with two disks and the backup | **Limit.** Those are all its three copies. That a fourth is not the default is a decision. | [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Loses data or answers wrongly | A prune deletes an unheld restore's point | **Fixed.** A restore that gets no hold is refused unless it has `--without-hold`. | [restore-without-a-hold](../bugs/restore-without-a-hold.md) |
| Loses data or answers wrongly | Given-up or refused nodes serve until told | **Fixed** for every node that gets a final refusal. The rest is a **limit**: it looks like an outage of the catalog. | [replaced-nodes-go-on](../bugs/replaced-nodes-go-on.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Loses data or answers wrongly | Two disks rolled back together go unnoticed | **Needed for safety.** By argument, they look just as they would without the writes. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Loses data or answers wrongly | Import takes a cut file as whole | **Limit.** Its bytes are those of a sound, shorter file. | [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Loses data or answers wrongly | An export from disk called a stale table whole | **Partly fixed.** It needs a majority. Two folders that a recovery left behind have the same bytes as without it, so the command says that whole means as of their stop. | [export-from-disk-lacks-writes](../bugs/export-from-disk-lacks-writes.md) |
| Loses data or answers wrongly | The background check reads the page cache and compares no replicas | **Fixed** for the cache, on Linux. Comparing replicas without `verify` is a **missing feature**. | [check-reads-the-page-cache](../bugs/check-reads-the-page-cache.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Loses data or answers wrongly | Lossy recoveries; refused nodes take others with them | **Fixed** for copies that turn up later. Losing what only a lost majority had is a **limit**, and safety needs the refusals. | [leads-on-disks](leads-on-disks.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Loses data or answers wrongly | An import sweeps a first-release backup | **Fixed.** The mark has a new name, and old marks count for nothing. | [import-sweeps-earlier-backup](../bugs/import-sweeps-earlier-backup.md) |
| Security | Coordinators on old disks obeyed a revoked operator | **Fixed.** A forced recovery needs most nodes' lists of revocations, or the authority's key. | [revoked-operator-forces-a-recovery](../bugs/revoked-operator-forces-a-recovery.md) |
| Security | A restore forgot revocations | **Fixed.** Backups store them, though not those made after the last one. | [restore-forgets-revocations](../bugs/restore-forgets-revocations.md) |
| Security | Crafted hashes hid a change from later points | **Fixed.** Points use SHA-256, which costs more CPU. | [equal-hashes-hide-a-change](../bugs/equal-hashes-hide-a-change.md) |
| Security | Node certificates are interchangeable and not revocable | **Known issue.** With names and revocation tried, a revoked one still passed for a server. | [attempts-that-were-not-kept](attempts-that-were-not-kept.md#a-nodes-credentials-cannot-be-revoked) |
| Security | A scope covered more than it seemed to | **Fixed.** New scopes have only one wildcard; old ones keep their meaning. | [scope-wider-than-it-looks](../bugs/scope-wider-than-it-looks.md) |
| Security | Copies from before a renewal escaped revocation | **Fixed.** A renewal keeps the name. | [revoked-certificate-renames-itself](../bugs/revoked-certificate-renames-itself.md) |
| Security | A store's writer can delete or swap encrypted points | **Limit,** for deleting points and swapping single backups; a swapped point is refused. Key rotation and disk encryption are **missing features**. | [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Security | Operators' reach, no log of keys, no quotas | **Known issue,** for quotas. A list of allowed stores and a log of keys are **missing features**. | [attempts-that-were-not-kept](attempts-that-were-not-kept.md#one-client-can-take-what-all-share), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Security | Paused or slow clients held up large requests; small replies bounded only per connection | **Fixed.** A waiting call evicts messages that outlast a 2 s watch, and small replies count for the node. | [slow-clients-keep-their-room](../bugs/slow-clients-keep-their-room.md) |
| Security | A client can say that a catalog was founded | **Fixed.** That bit on connections is gone, and only an operator founds a cluster. | [founding](../cluster/founding.md) |
| Crashes, hangs and jobs that never end | A rate limit stalled a shard's recovery | **Fixed.** | [leaving-replica-gets-no-share](../bugs/leaving-replica-gets-no-share.md) |
| Crashes, hangs and jobs that never end | A replacement hung on a shard with no copy | **Fixed.** | [leaving-replica-gets-no-share](../bugs/leaving-replica-gets-no-share.md) |
| Crashes, hangs and jobs that never end | Puts fill a follower's small volume | **Fixed.** Followers set room aside, leaders withdraw what does not fit, and puts wait for the logs' compaction; compactions can still take a small disk to its last 1% for a moment. | [burst-outruns-compactions](../bugs/burst-outruns-compactions.md) |
| Crashes, hangs and jobs that never end | Restores on 1,000 nodes were unreliable | **Partly fixed.** Three runs in a row were verified, but four of nine later ones were not. In two, [the lab's check was wrong](../bugs/lab-fails-a-node-that-the-job-named.md), and it has not run since. | [a-thousand-nodes](../scale/a-thousand-nodes.md) |
| Crashes, hangs and jobs that never end | A starved Go client never recovered | **Fixed.** First tries are bounded, and new calls to a down shard take turns. | [first-tries-starve-a-client](../bugs/first-tries-starve-a-client.md) |
| Crashes, hangs and jobs that never end | Two new catalogs stopped each other | **Fixed.** A stray node now holds up only denials of tables. | [mistaken-catalog-denies-tables](../bugs/mistaken-catalog-denies-tables.md) |
| Crashes, hangs and jobs that never end | A node that missed the founding joined another catalog | **Fixed.** | [node-misses-the-founding](../bugs/node-misses-the-founding.md) |
| Crashes, hangs and jobs that never end | A failed read in a cut stops the process | **Known issue.** Stopping keeps the data, and after a failed sync safety needs it. | [failed-read-in-a-cut](../bugs/failed-read-in-a-cut.md) |
| Crashes, hangs and jobs that never end | A huge stuck job of the second release holds all names | **Needed for safety.** Only its unreadable manifest has its names; a cancel frees them. | [huge-stuck-job-holds-all-names](../bugs/huge-stuck-job-holds-all-names.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Crashes, hangs and jobs that never end | A missing file without the right to list waits | **Needed for safety.** S3 gives one answer for missing and denied; the command, job and status name the file and both causes, and other tables finish. | [leads-on-backups](leads-on-backups.md) |
| Crashes, hangs and jobs that never end | `up` hung with revoked credentials | **Fixed.** | [own-credentials-go-unmentioned](../bugs/own-credentials-go-unmentioned.md) |
| Crashes, hangs and jobs that never end | A node with a bad sector waits for any down shard | **Fixed.** It waits only for shards that it is a member or witness of, or that are lost. | [bad-sector-at-start-up](../bugs/bad-sector-at-start-up.md) |
| Crashes, hangs and jobs that never end | Damage pauses a job while one node alone can read the store | **Needed for safety.** By argument, that node's own cache would give the same answers. | [leads-on-backups](leads-on-backups.md) |
| Crashes, hangs and jobs that never end | Absurd size of a cut foreign file | **Known issue.** A cut without an estimate gave wrong sizes that the janitor would believe. | [conversion-filled-disks](../bugs/conversion-filled-disks.md) |
| Unavailable, or other broken promises | A full disk stopped deletes, or they freed nothing | **Fixed** in the usual cases. **Known issues** remain after a leader's restart, with a put in flight, and for files over 2% of the disk. | [full-disk-and-crash-stop-deletes](../bugs/full-disk-and-crash-stop-deletes.md), [deletes-free-no-space](../bugs/deletes-free-no-space.md) |
| Unavailable, or other broken promises | A second stop after a reboot waits for an absent zone | **Fixed.** A reboot keeps the list of witnesses' runs. | [second-stop-after-a-reboot](../bugs/second-stop-after-a-reboot.md) |
| Unavailable, or other broken promises | Damage to many files stalls a node | **Fixed.** Gets no longer search for a flipped bit; the overloaded run was not repeated. | [rot-in-a-large-value](../bugs/rot-in-a-large-value.md) |
| Unavailable, or other broken promises | A very large cluster is slow to serve after a restart | **Known issue.** A fix cut the time from about 50 s to 30, but the goal is 15. | [reports-wait-behind-decisions](../bugs/reports-wait-behind-decisions.md) |
| Unavailable, or other broken promises | A gateway that refuses large uploads is not named | **Fixed.** The suspect and a reference node both send a trial of the refused size. | [upload-path-not-named](../bugs/upload-path-not-named.md) |
| Unavailable, or other broken promises | Views keep dropped writes' files | **Known issue.** Three ways were tried; Pebble's iterators pin the whole database. | [views-keep-dropped-writes](../bugs/views-keep-dropped-writes.md) |
| Unavailable, or other broken promises | No refill beside a shared damaged block | **Known issue.** Pebble cannot divide a local file without reading the block. | [shared-damage-blocks-a-refill](../bugs/shared-damage-blocks-a-refill.md) |
| Unavailable, or other broken promises | Waits for an absent member beside an old disk, a power cut or no witnesses | **Needed for safety.** Each looks exactly like a history in which the absent member has the only copy of a write. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Unavailable, or other broken promises | Without witnesses, two restarted members wait for a broken third | **Needed for safety.** Its log may hold a write that it shared only with a rolled-back disk. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Unavailable, or other broken promises | A stuck data volume is not frozen | **Fixed.** Fixed earlier by judging each volume alone; confirmed on a frozen ext4 volume. | [busy-volume-hides-frozen-one](../bugs/busy-volume-hides-frozen-one.md) |
| Unavailable, or other broken promises | A rename on full disks hides the table; a down shard stops its group's change-over | **Fixed** for the rename. The group's wait is **needed for safety**. | [rename-on-full-disks-hides-table](../bugs/rename-on-full-disks-hides-table.md) |
| Unavailable, or other broken promises | Timeouts behind a slow leader; probation | **Known issue.** An earlier handover made leaders flap. By argument, no fix removes the stall after a probation. | [attempts-that-were-not-kept](attempts-that-were-not-kept.md#writes-time-out-behind-a-slow-leader) |
| Unavailable, or other broken promises | A restore judged shards by outdated sizes | **Fixed.** | [success-on-stale-sizes](../bugs/success-on-stale-sizes.md) |
| Unavailable, or other broken promises | A merge took the larger split size | **Fixed.** A shard takes the split size of its largest restored table. | [merge-raises-the-split-size](../bugs/merge-raises-the-split-size.md) |
| Unavailable, or other broken promises | Moves after success put a node past the bound on leaders | **Fixed** for chosen moves. A passing breach after a join or an election is a **limit**. | [leaders-uneven-just-after-success](../bugs/leaders-uneven-just-after-success.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Unavailable, or other broken promises | The 36 TB restore is only projected | **Not run,** for want of 150 machines, and no quick test can stand for it. The README calls it a projection. On one machine, today's pacer takes 1.04 to 1.06 floors on such disks, and four hours allow 1.15. | [pacing-from-above](../restore/pacing-from-above.md) |
| Unavailable, or other broken promises | Late replicas' logs had no bound | **Fixed** for puts, which stop at 64 MiB. Logging deletes is **needed for safety**. | [late-logs-without-bound](../bugs/late-logs-without-bound.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Unavailable, or other broken promises | Stuck writes held up other large writes | **Fixed** for one stalled shard. Two or more are a **known issue**. | [stuck-writes-keep-their-room](../bugs/stuck-writes-keep-their-room.md), [attempts-that-were-not-kept](attempts-that-were-not-kept.md#stalled-shards-fill-the-room-for-writes) |
| Unavailable, or other broken promises | A group that an old release divided refuses batches | **Known issue.** Merging such shards worked in the simulation, but could make one of any size. | [attempts-that-were-not-kept](attempts-that-were-not-kept.md#a-group-that-the-third-release-divided) |
| Unavailable, or other broken promises | Clients' p99 during a restore | **Known issues,** for the disk, a link's first measurement and a falling link. Slow look-ups with a zone paused on 150 nodes have neither an attempt nor a marked test. | [attempts-that-were-not-kept](attempts-that-were-not-kept.md#clients-queue-while-a-link-is-first-measured) |
| Unavailable, or other broken promises | A key group is never split | **Needed for safety.** By argument, a batch is atomic only within one shard's log. | [leads-on-clients](leads-on-clients.md) |
| Unavailable, or other broken promises | Some restarts wait while the catalog is down | **Needed for safety,** by argument, in two cases. A node at a new address is a **known issue**. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md), [attempts-that-were-not-kept](attempts-that-were-not-kept.md#a-node-at-a-new-address-waits-for-the-catalog) |
| Unavailable, or other broken promises | A hidden table waits for a snapshot; a thawed table is found slowly | **Known issues.** The fixes that were tried broke P1, and flooded the store. | [attempts-that-were-not-kept](attempts-that-were-not-kept.md#a-hidden-table-waits-for-a-whole-copy) |
| Unavailable, or other broken promises | Kept logs and killed uploads keep space | **Fixed** for logs of 256 KiB or more. That objects wait for a job, an import or a prune is **needed for safety**. | [log-kept-for-a-stopped-member](../bugs/log-kept-for-a-stopped-member.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Misleading reports | The README denied open bugs that lose data | **Fixed.** Those bugs are fixed, and the worse p99 is a known issue. | [lost-cluster-passes-for-new](../bugs/lost-cluster-passes-for-new.md), [prune-keeps-a-damaged-point](../bugs/prune-keeps-a-damaged-point.md), [leads-on-clients](leads-on-clients.md) |
| Misleading reports | A pruned point came back without files | **Fixed.** | [pruned-point-is-listed-again](../bugs/pruned-point-is-listed-again.md) |
| Misleading reports | A recovered shard briefly counted as lost | **Fixed.** | [rebuilt-shard-lost-again](../bugs/rebuilt-shard-lost-again.md) |
| Misleading reports | A summary left out a failing node | **Fixed.** | [failing-node-escapes-the-bound](../bugs/failing-node-escapes-the-bound.md) |
| Misleading reports | Verify-only fails a sound table for two nodes behind a bad cache | **Fixed.** It asks three nodes, as a restore does. Three behind one cache are a **limit**. | [two-nodes-behind-one-cache](../bugs/two-nodes-behind-one-cache.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Misleading reports | Time left far off | **Fixed.** It is unknown when the job's own rate differs by over three times. No estimate can be exact, and smaller errors remain, also in dry runs. | [time-left-far-off](../bugs/time-left-far-off.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Misleading reports | Progress goes back; an unreported replica counts as missing | **Needed for safety.** By reading only: work and copies that nobody reports may be gone. | [leads-on-jobs](leads-on-jobs.md) |
| Misleading reports | An unused broken store path is not named | **Fixed.** Nodes try each unfinished job's store once a minute, and a hung listing was seen to be named. A cluster with no job is a **limit**. | [unused-store-path](../bugs/unused-store-path.md), [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Misleading reports | Maintenance and readiness trusted frozen or empty disks | **Fixed.** | [maintain-trusts-an-old-disk-report](../bugs/maintain-trusts-an-old-disk-report.md), [ready-on-an-empty-disk](../bugs/ready-on-an-empty-disk.md) |
| Misleading reports | Messages hid expired or outdated certificates | **Fixed.** Errors name an expired holder or another authority, and no longer blame a follower. | [error-blames-a-follower](../bugs/error-blames-a-follower.md), [outdated-credentials-misexplained](../bugs/outdated-credentials-misexplained.md) |
| Misleading reports | Reports blamed the disk, or named damage inexactly | **Fixed.** Busy cores are now named. The reports of damage are unchanged, and true by reading. | [bottleneck-blames-the-disk](../bugs/bottleneck-blames-the-disk.md) |
| Misleading reports | A fault run failed sound clusters | **Fixed.** One of the two seeds was run again, and passes. | [no-write-after-a-power-cut](../bugs/no-write-after-a-power-cut.md) |
| Misleading reports | A restore chose a point that lacked tables | **Fixed.** It needs `--point` then. | [restore-of-a-narrow-point](../bugs/restore-of-a-narrow-point.md) |
| Limits added after a failing run, and promises weakened | Passing for a new cluster was called a limit | **Fixed.** The bug itself is fixed. | [lost-cluster-passes-for-new](../bugs/lost-cluster-passes-for-new.md) |
| Limits added after a failing run, and promises weakened | Pruning the last sound point was called a limit | **Fixed.** The bug itself is fixed. | [prune-keeps-a-damaged-point](../bugs/prune-keeps-a-damaged-point.md) |
| Limits added after a failing run, and promises weakened | P1 promises two copies where it had three | **Kept by decision,** and not from need. The held backup is the third copy, and `--ready-copies 3` gives the first promise. | [limits-that-no-fix-removes](limits-that-no-fix-removes.md) |
| Limits added after a failing run, and promises weakened | P13 gained assumptions | **Fixed.** The assumption that a node reaches the coordinators is gone, and so is the hole with clones; the limit on old keepers follows from the quorums. | [clones-and-two-lost-disks](../bugs/clones-and-two-lost-disks.md) |
| Limits added after a failing run, and promises weakened | A reboot as a zone is lost waits | **Needed for safety.** It cannot be told from a clone; the longer window after a healed cut was not needed, and is fixed. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md), [hung-call-hides-a-lost-zone](../bugs/hung-call-hides-a-lost-zone.md) |
| Limits added after a failing run, and promises weakened | Reads wait without a member and three witnesses | **Needed for safety.** The four could have taken a write with a clone. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Limits added after a failing run, and promises weakened | Without witnesses, a bad sector at a full restart needs an operator | **Needed for safety.** The sector may hold a write's only copy; the wait could be narrowed, which was not built. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Limits added after a failing run, and promises weakened | Some layouts of six or more nodes have no witnesses | **Needed for safety.** They are just the layouts in which nobody would remember a write made while a zone was lost; P11 now says so. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Limits added after a failing run, and promises weakened | Reads waited beside two stalled disks | **Fixed** for stalled witnesses. That the remaining waits are wider than safety needs is a **known issue**. | [stalled-witnesses-stop-reads](../bugs/stalled-witnesses-stop-reads.md), [attempts-that-were-not-kept](attempts-that-were-not-kept.md#reads-without-a-leader-wait-for-more-than-they-must) |
| Limits added after a failing run, and promises weakened | The catalog waits for three of six keepers, or most nodes | **Needed for safety.** Clones of the coordinators could go on with the absent ones; lists are now printed, marked as unconfirmed. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Limits added after a failing run, and promises weakened | P5 left out failing nodes | **Fixed.** Its maximum of replicas holds for them again. | [failing-node-escapes-the-bound](../bugs/failing-node-escapes-the-bound.md) |
| Limits added after a failing run, and promises weakened | Four caveats were added after tests | **Fixed** for the client. The other three are **needed for safety**, by reading. | [first-tries-starve-a-client](../bugs/first-tries-starve-a-client.md), [leads-on-jobs](leads-on-jobs.md) |
| Tests that were weakened, removed or are unsteady | The pacer's tests were lost or loosened | **Known issue.** They are back, and the bounds on clients' waits and on following a slower link fail. | [clients-queue-longer-at-a-slow-disk](../bugs/clients-queue-longer-at-a-slow-disk.md), [link-follows-a-fall-late](../bugs/link-follows-a-fall-late.md) |
| Tests that were weakened, removed or are unsteady | The test of 64,000 tables excused small shards | **Fixed.** It demands none at the job's end. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | Two tests waited until every node had heard of the founding | **Fixed.** The waits are gone, since `bootstrap` does that, and a mistaken catalog again denies no table. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | A test waited for the listing after `recover --shard` | **Fixed.** It demands no unavailable table at once. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | A sole coordinator's old disk was untested while keepers change | **Fixed.** A new test does not wait, and demands a right answer or none. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | Expected failures became tests of limits | **Partly fixed.** One demand is back and passes, six were argued to be unsafe, one is a known issue again, and one stays a limit. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Tests that were weakened, removed or are unsteady | Servers ran without the race detector | **Partly fixed.** CI runs 12 fault tests on servers with the detector, and 16 more ran so once. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | A trial accepts a job that has succeeded | **Not fixed.** By reading, it hides nothing, so it is unchanged. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | The read-back's test stopped the janitor | **Fixed.** It also reads during a pass and after it; the full member's wait is sound. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | The limit of test/formats rose to 5 minutes | **Fixed.** It is 3 minutes again. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | Four tests had lighter faults or fewer seeds | **Fixed.** All four are as they were; the split after a create had hidden a bug, now fixed. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | Tests of turns at the processor use fake time | **Fixed.** A test on the real scheduler had been added, and neither it nor the best-of-ten test passes with a planted bug. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | Two hung tests were worked around | **Fixed.** Every package clones disks through one guard, and CI's quick check runs the folder's test at full width. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | A lost logged write was guarded only by chance | **Fixed.** An ordered test fails every time without the fix. | [remnant-lacks-writes-after-a-merge](../bugs/remnant-lacks-writes-after-a-merge.md) |
| Tests that were weakened, removed or are unsteady | The simulation pauses 4 s before reboots; two trials allow 15 s | **Not fixed.** Safety needs the pause, but the 15 s and the old seeds were left as they are. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Tests that were weakened, removed or are unsteady | CI failed now and then | **Partly fixed.** Single tests were steadied. One run beside a load average of 200 to 1,000 still failed three: two on real disks ran out of time, and one met no late replica in its set-up. They are unchanged. A quiet run found a data race in a test's own hook, which now has a lock. | [unsteady-tests](../bugs/unsteady-tests.md) |
| Tests that were weakened, removed or are unsteady | Tests were changed to fit the catalog's waits | **Partly fixed.** The listing test is back, expecting exit status 1; the larger clusters stay. | [waits-that-safety-needs](../cluster/waits-that-safety-needs.md) |
| Tests that were weakened, removed or are unsteady | 80 tests of rebuilt catalogs went, unmapped | **Fixed.** Every history has a named successor, and six reproductions became one new test. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | The test of a lost cluster relied on traces of its founding | **Fixed.** No trace is kept or needed any more. | [founding](../cluster/founding.md) |
| Tests that were weakened, removed or are unsteady | Tests of the cut and of starved conditions went | **Fixed.** The cut's successors found 8 of 8 planted bugs, and the test of conditions is back. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | CI skipped real upgrades silently | **Partly fixed.** CI upgrades from two real releases, and lists skips and marks that did not show; the very large restart still needs its flag. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | Six smaller changes to tests | **Fixed.** One simulation has its size back; the others are stricter by now, or sound. | [restored-demands](restored-demands.md) |
| Tests that were weakened, removed or are unsteady | Hedging, real refusals and the 4 s after forgotten connections were unguarded | **Fixed.** Each has a test that finds a planted bug, as do both tests of rollbacks; the three unsteady tests passed 8 of 8 on a starved core, unchanged. | [restored-demands](restored-demands.md) |
| Leads that nobody followed up | Recovery points had no fault runs | **Fixed.** A new trial passed 13 seeds of 13, though independent tests found more bugs. | [chaos](chaos.md) |
| Leads that nobody followed up | Racing prunes have no model | **Partly fixed.** A Spin model with late deletions holds, and finds three planted bugs; copies and late holds or roots are not in it. | [prunes-that-race](../restore/prunes-that-race.md) |
| Leads that nobody followed up | A slow leader's outage of 20 s was partly unexplained | **Not reproduced.** 12 runs with 2 s syncs passed, and the longest wait was 8.8 s. | [leads-on-jobs](leads-on-jobs.md) |
| Leads that nobody followed up | Tiny `--shard-size` merges every shard | **Not fixed.** It was reproduced, and costs only time: 4.6 s for a job that takes 4.3 s with a size that needs no merge. | [leads-on-jobs](leads-on-jobs.md) |
| Leads that nobody followed up | Hidden tables wait for repair | **Not fixed.** It was reproduced: 21 of 3,000 tables waited 108 s. Open shards go first by choice, since they hold clients' writes. | [leads-on-jobs](leads-on-jobs.md) |
| Leads that nobody followed up | A note named two open cases of the standing backup | **No open case found.** The entry that it cites has two faults; both are fixed, and their tests were run again. | [leads-on-jobs](leads-on-jobs.md) |
| Leads that nobody followed up | Calls that outlive a leadership were not searched | **Fixed.** A search found a panic in `recover --shard`, and proposals by a leader that had resigned. | [calls-that-outlive-a-leadership](../bugs/calls-that-outlive-a-leadership.md) |
| Leads that nobody followed up | Two fixes rest on inferred causes, and shifting leads ran only in a model | **Not reproduced.** Each seed passed three runs, and the causes stay inferred. Leads shifted on real processes, and the restore verified. | [leads-on-jobs](leads-on-jobs.md) |
| Leads that nobody followed up | A broken replica leaves no remnant; a power cut weakens the check for an older `log/` | **Fixed.** Both were reproduced in tests. The replica is saved first, and the log's position is synced. | [broken-replica-erased-with-a-half](../bugs/broken-replica-erased-with-a-half.md), [older-log-of-the-same-run](../bugs/older-log-of-the-same-run.md) |
| Leads that nobody followed up | A report of damage passes 20 MiB; a path that resets connections after 60 kB is not relayed | **Partly fixed.** The first showed only in a unit test, and is fixed. The second showed on real processes, and is fixed for resets; silent drops are a known issue. | [damage-report-too-large](../bugs/damage-report-too-large.md), [path-that-resets-is-not-relayed](../bugs/path-that-resets-is-not-relayed.md) |
| Leads that nobody followed up | The cut was not tested with delay, mirrors or `--as-of` | **Partly run.** It held with delay, loss and `--as-of`; the models are unchanged. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | The catalog's simulation missed two planted bugs | **Fixed.** It finds both, and the other cases were run, but for clocks that jump. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | Revocation was not tried under faults | **Partly run.** Two bugs showed, and are fixed; a client's relay was not tried. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | Forwarded bulk writes and limited batches were not tried | **Partly run.** Limited credentials held. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | The check of the promises left much out | **Partly run.** Many bugs showed; clock skew and large clusters are left. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | A million shards were never read back | **Partly run.** Only at a twentieth of the size. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | Requests and decisions waited on saturated cores and links | **Not run.** | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | Neither `dense` nor the soak ran on later code | **Partly run.** Both ran small. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | Four faults on many machines were never examined again | **Partly run.** Only on one machine. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | Real stores, containers and upgrades were never run | **Partly run.** Only upgrades. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | The write buffer's reading was rewritten after a race | **Not reproduced.** An independent test aimed at it. | [cases-never-run](cases-never-run.md) |
| Leads that nobody followed up | Fault runs left six cases out | **Fixed.** Four new trials have them. | [cases-never-run](cases-never-run.md) |
