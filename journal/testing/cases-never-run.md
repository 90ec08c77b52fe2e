# Cases that no test had run

At the fourth release, the journal listed these as not tried or not explained. This is what has been run since. A run that finds nothing proves little, and the last column is still open.

| Lead | What was run | Still not run, or not explained |
|---|---|---|
| The backup's cut had been tested only on a small, fast network | An independent test checked 116 points, 18 backups and 85 restores with `--as-of` under kills, power cuts, partitions, loss and delay. Each was one instant. Tests of repositories used mirrors, and found bugs in copies | Splits and merges in the models; cuts beside forced recoveries or full disks, or on over ten nodes |
| The catalog's simulation missed two planted bugs; clones of nodes, and upgrades amid a rebuild | [It finds both now](../cluster/catalog-keepers.md). An independent test ran 160 episodes with live clones, rollbacks, recoveries and mixed releases, with no wrong answer. By aiming, it found [another history being admitted](../bugs/another-history-is-admitted.md), and seven more | Clocks that jump |
| Revocations under faults; the web page under a monitor | An independent test found that they hold with full and frozen disks, 20,000 names and a restore, and that roles and scopes hold. It found two bugs, [with a partition](../bugs/uninformed-process-vouches-for-a-node.md) and [with mixed releases](../bugs/old-leader-confirms-no-revocation.md) | A client's own relayed connection |
| Forwarded bulk writes under faults; batches with limited credentials | Scopes held in batches, loads and multi-gets. Old and new clients worked on old and new nodes through rolling restarts | No report names forwarded bulk writes under faults. The simulation has no entries with several keys |
| The check of the promises left out memory, disks, recoveries, clones and upgrades | Independent tests aimed at each, and each found bugs. Three were in memory: [deletes](../bugs/deletes-read-outside-the-budget.md), [copies](../bugs/sends-pass-a-small-nodes-memory.md) and [arriving requests](../bugs/requests-arrive-before-the-budget.md) | Clock skew; faults in large clusters |
| `many-shards/1m` was never read back | [It was, at scale 0.05](../bugs/read-back-before-the-failover-ends.md) | Its full size |
| Requests waited as a zone returned on saturated cores; decisions waited for keepers on full links | Nothing aimed at either. [Reports no longer wait behind decisions](../bugs/reports-wait-behind-decisions.md), which may shorten the first | Both |
| `dense` and `lab soak` were not run on later code | `dense --scale 0.004` was verified on 70e80ae0, and a node peaked at 359 MB. Soaks of 6 and 14 minutes failed, since the nodes' logs were still growing, which the manual expects of such short runs. The longer one's times also rose, as other work began. The fourth release ran beside it and failed alike, with disks within 1 MB after 42 rounds | `dense` at full size; a soak of 40 minutes or more |
| `verify` failed once on 150 machines; stalls with packet loss and on 900 nodes; two slow failovers | `lab chaos` now has a trial with packet loss, which passes. [`thousand`](../scale/a-thousand-nodes.md) ends, unless its machine is starved, but fails the check of balance in some runs | Anything on many machines |
| Real clouds, containers, the systemd unit, and an upgrade between two programs | CI upgrades from the real programs of the third and fourth releases | The other three, as the manual says |
| The write buffer's reading was rewritten after a race | An independent test made 141,000 conditional batches with deletes and 98,000 reads through 102 faults. It saw no stale get, partial batch or lost delete. No error was planted to test its checker | |
| `lab chaos` replaced no coordinator or idle node, cancelled no backup, lost no packets and checked no space | The trials `replacements`, `recovery points`, `packet loss` and `space` do | |

## Two seeds that failed

| Seed, in `test/simulation` | Outcome |
|---|---|
| `TestFaults/two_copies/seed=67` | [A bug](../bugs/job-doubles-up-beside-an-outage.md), which is fixed |
| `TestSteadyChangesThroughFaults/seed=148` | The checker was wrong. Faults held the job up for 28 s after loading, and it then ended beside one small shard of other tables, as P4 and its wait of 15 s allow. The checker excused that only while a node was still away. It now also excuses others' small shards, within P4, if a node with one of the job's replicas returned 15 s or more after the loading. The test still demands that none is left in the end, and passes 400 seeds |

Both seeds are kept.

## New leads

None of these is settled, and none has a marked test.

- One `verify`, after an upgrade with crashes and beside drops and renames, could not verify 3 of 8,022 tables. Its reasons were not kept.
- On a saturated link, nodes took 30 to 40% fewer puts of 100 kB than the fourth release, in small samples.
- Beside shards that were down, plain gRPC failed 12% of its calls to healthy tables, with a timeout of 1 s, in one run on an overloaded machine.
- By reading, a copy from before a split is deleted unsaved if the fourth release [recovered only the right half, and merged it back](../bugs/recovery-forgotten-in-an-old-checkpoint.md).
- By reading, `releaseWay` may delete a copy unsaved if a disk returns after its rolled-back twin took part in a merge.
- By reading, `presumeRenamesDone` may block a shard that has a later order which it has not committed.
- By reading, brief denials can hide the list of a backup whose root counts no revocations.
- Once, a bucket that was emptied as a standing backup stored its root refused the copy back from another.
- Once, with U+0001 in the prefix, `backup --repo` failed on the S3 emulator, and wrongly said that its hold had been released.
- `lab chaos --seed 960072` failed once in the set-up of its trial `space`: no restored file was left before the drop, although every table had verified. Compactions had probably rewritten them all, so the lab would have failed a sound cluster. The other 199 seeds from 960001 passed.
- By reading, a copy drops a second source's gap if the destination's own covers it, and an old `.given-up` mark can hide a new wait. Either could let `--as-of` choose too old a point.
- By reading, a failover after an owner that added no point may need `--take-over`.
