# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and the wrong guesses. Figures
here are those of their day; [the current ones](../docs/performance.md) are in the manual.

## Restoring

- [The baseline](baseline.md)
- [The backup format](backup-format.md)
- [Split keys](split-keys.md)
- [Two-phase splitting](two-phase-split.md)
- [Placement](placement.md)
- [Getting backup files into the storage engine](ingest.md)
- [Attaching tiny files in packs, or rewriting them into one](packs-or-rewrite.md)
- [Reading back on one replica or on all](read-back.md)
- [CPU per byte with no caps](cpu-per-byte.md)
- [Fewer bytes and less CPU on real data](real-data.md)
- [A node that holds 720 GB](dense-node.md)
- [How much a node has in flight](download-pacing.md)
- [Direct, shared or adaptive downloads](shared-downloads.md)
- [A source for each file](file-sources.md)
- [Keeping the disk's queue short](disk-queue.md)
- [Proving damage, and checking a store before a restore](proving-damage.md)
- [One rule for moving work](one-scheduling-rule.md)
- [Nodes that only looked slow](false-slow-nodes.md)
- [Nodes that go away and come back](absent-nodes.md)
- [First tables, rate limits and jobs side by side](steering.md)
- [Tables that are wanted first](first-tables.md)
- [Groups, ranks and a time for each table](groups-and-ranks.md)
- [Saying when a restore will end](expected-time.md)
- [Reading from S3](store-client.md)
- [Keeping node memory flat](node-memory.md)

## The cluster

- [How the coordinator drives nodes](orders-and-reports.md)
- [The balancer](balancer.md)
- [Zones before evenness, and room as a share of the disk](zones.md)
- [Repair at the speed of the links](repair-speed.md)
- [Stopping a process without a failover](clean-stop.md)
- [Making a refusal final](final-refusals.md)
- [Jobs that said more than they knew](jobs-that-said-too-much.md)
- [Old disks](old-disks.md)
- [One absent machine](one-absent-machine.md)
- [Simulating replication](replication-simulation.md)
- [Raft's memory](raft-memory.md)
- [Full, frozen and damaged disks](full-disks.md)
- [Holes in a database](holes.md)
- [Finding and repairing damage that nobody reads](damage-at-rest.md)
- [One list of problems for `status`, metrics and alerts](status.md)
- [Idle groups](idle-groups.md)
- [Replication, read against the Raft library and Pebble](audit-raft.md)
- [How coordinators found their group and rejoin it](coordinator-membership.md)
- [Serving clients: hidden tables, fences and unknown outcomes](serving.md)
- [When a client may repeat a write](client-retries.md)
- [Splitting and merging live shards](split-merge.md)
- [One cut across many shards, without clocks](backup-cut.md)
- [One port, and leaving a silent coordinator](transport.md)
- [Broken paths](broken-paths.md)
- [Admitting requests by bytes, and sharing out descriptors](admission.md)

## Scale

- [The large benchmarks](scale-results.md)
- [Listing a million files to 150 nodes](listing-files.md)
- [The census and the coordinator's lock](census-and-the-lock.md)
- [Applications that ask whether their tables are back](rush-of-clients.md)
- [A thousand nodes on one machine](thousand-nodes.md)
- [Measuring on many machines](many-machines.md)
- [Loading on one core](one-core.md)

## Tools and tests

- [Fault tests](chaos.md)
- [Fault tests for trouble that lasts](lasting-faults.md)
- [The classic baseline](classic-baseline.md)
- [Where the command line was slower than the Go client](client-speed.md)
- [An independent check of the promises](independent-check.md)
- [Link caps for the benchmarks](link-caps.md)
- [Benchmarks for machines that differ, and disks that queue](unequal-benchmarks.md)
- [Knowing which local processes are ours](local-processes.md)
- [Other systems' bugs, tried on Longshore](other-systems-bugs.md)
- [A newcomer's review](review.md)
- [The code against its libraries](audit-libraries.md)
- [The last review](last-review.md)
- [Measuring it all again](final-measurement.md)
- [CPU regressions after the first release](cpu-regressions.md)
- [The web page](web-page.md)
