# A standby as a series of hidden restores

## The problem

A cold restore is within a few percent of the disks' limit, and takes 2.5 hours at 36 TB. Only restoring before the outage can shorten it.
The standby must be at exactly one point whenever it is promoted, even if the store is lost in the middle of the next.

## Options

| Option | For | Against |
|---|---|---|
| One restore job that stays running, with its report withheld and its plan rewritten for each point | One record | Nodes, the view and the balancer all take a job's plan for fixed. A settling job has the leader take a census every 10 ms, for ever |
| Unseal shards and advance them in place | Writes least | Reverses a one-way state that decides deletions |
| Patches through the shards' logs | Costs only the changed keys | Needs the changes by key, staging inside the cluster, and fences. New and much changed tables must still load as files |
| **A job with no shards, which starts ordinary restores** | Loading, holds, late replicas, damage and balance are all as they are. No node changes | A changed table is loaded whole |

The last was built, since patches need it in any case. It is right for every point, and quick only while changed tables are small.
Patches fit in as another way to make a table match: between the loads and the record that applies the point.

## Decisions within it

**Tables are matched by a digest of their file entries,** not by the source's table id or by totals. Ids need the earlier point's manifest, and so a hold on it.
Equal totals do not prove equal pairs. With digests, renames, exchanged names and skipped points need no rule of their own.

**Nothing is abandoned.** The first sketch discarded a load's tables if its point failed. A damaged file in the first point would then have loaded
36 TB again for each new one. Now every loaded table stays until a point is applied that lacks it, and the next point's comparison uses it.

**Ids say which tables belong to the point.** They only rise, so one number, set when a point is applied, divides them. Applying a point thus edits only the tables that change.

**A promotion counts only a look that began after it.** The first version had one step, "this point is the newest", which opened a promoted standby. A look from just before
the promotion could then have opened a point without the last writes. It was found by reading. The step now names the promotion that it answers.

**The take-over comes last.** It first came before the promotion's look, so that the source could add nothing later. An independent test then found three faults:
a promotion that paused on a damaged point had already stopped the source's backups; one that named a lagging copy first forked it from its mirror;
and a former owner's take-over disputed the very points that it was following. Now it catches up, takes over, applies whatever came meanwhile, and disputes nothing.

**No load waits for the one before.** To keep loads from piling up, the next one first waited until the last had ended. With a zone away that is an hour,
in which the standby aged in silence. A new load now ends those that only wait for balance.

## What it costs

Each point reads the whole manifest, and compares all tables, though off the leader's lock. Applying it adds up all the standby's tables under the lock.
Neither has been timed at scale.
