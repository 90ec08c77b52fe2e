# A recovery point every minute

This continues [the entry on recovery points](recovery-points.md).

## Why it is not built
Today each point costs all shards in five places:
1. The cut adds, arms, holds and marks every shard (backup_cut.go, upload/steps.go); NewPlan and Stands walk every table.
2. One Copy call per piece, which scans the whole piece (increment.count), and each changed file twice.
3. The leader reads the parent's whole manifest, and encodes and compresses every page to find out that it is unchanged.
4. finalize.Check lists all of data/.
5. Pages hold about 1,024 files (128 shards). With 1% of shards changed uniformly, about 72% of pages change (arithmetic, not measured).

## A design (reasoned; not modelled, not built)
**Which shards.** A write is acknowledged or read only on a node that has applied it. So each node keeps, in memory, the spans of replicas whose
`changes` counter has moved since the last *committed* point's mark (writes, orders, snapshots, freezes all bump it already), and of those with a write in the gate.
1. ASK: every node shuts the gates of its clean shards, and returns its dirty spans. The leader maps them to shards D, and adds new or restored tables, and every shard that a
   restarted or absent node holds or has held since the last point.
2. Today's ADD, ARM, HOLD, MARK, on D only.
3. With MARK, every node (not only D's leaders) returns its dirty spans again. Anything outside D voids the try. Safety rests on this check; the gates only make it likely to pass.
A new leader, or a parent that this job did not write, takes one full cut. No change to replication; idle groups get no message.
Model in test/simulation first: a proposal that commits after its caller timed out, leaderless reads, log-only members, a split or move between ASK and MARK, a restart between points.

**Which keys.** Keep with each dirty span a bounded sorted set of written keys (overflow: the whole span). increment.plan then skips files with no written key, and patch reads only those keys.
Totals follow from the hash list, but for `bytes`: old value lengths are not in it. Either scan the touched file as now, or add a length to hash records **before format 2 is released**.
Audit with a rolling full comparison, since a lost dirty mark is invisible to the read-back.

**Manifest.** Keep the last point's entries in the leader's spool, with page boundaries, and re-encode only touched pages. Check only the new objects, with a rolling check of the rest.
For (5), either pages of about 64 entries under one level of index pages, or a per-point page of overriding entries that is folded every hour. Both change the root, so decide **before release**.

**The job.** BackupRequest.every; on Succeed, record the point and return to IDLE with a new folder (the marker proves the mount). LastBackup, status and LongshoreBackupIsOld use the newest
point's time. balance/hold.go treats an IDLE backup as waiting for its cut, which must change. Add `layers/every` to the lab.

## Other open work on recovery points
- Restore CPU (goal 1.3 x): what is left is the fold on each of three replicas (decompress, merge, write, re-read).
- One GET per change list. Lists of one piece and point are adjacent in a bundle; coalescing needs an entry with several digests in load/download.go. Small files in a bundle are not coalesced either.
- Full backup of untouched files (goal 3 CPU-s/GB): each is scanned for its totals and hashes. Keeping a restored file's entry on the node would remove the scan for `--to`.
- Store reads: a hash list is 16% of the base with 32-character random keys, and with 20-byte values there is none, so touched files are read whole.
- A split rewrites the one file that it cuts. Small files are never joined, except by --full.
- Encryption: one key per cluster and repository; no rotation, wrapped keys or KMS command; no check without the key. `status` does not show unequal keys (only `backup` refuses).
- The parent is always the newest point, whatever its selection. A plain `restore` takes the newest even if it is a selection (it warns).
- Mirrors that lag or are unreadable when a restore starts get no hold.
- Not tested: over 3,000 files on a cluster, lab chaos with points. The root goes through the catalog, at about 250 bytes per 1,024 files.
