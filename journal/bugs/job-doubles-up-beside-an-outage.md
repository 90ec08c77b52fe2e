# A job that waited for a zone had shards doubled up meanwhile

- **Found by** the simulation of jobs, in `TestFaults/two_copies/seed=67`.
- **How it showed.** One of four zones had been away for 5 s. A shard that had a replica in each of the other three was given two in one of them.
- **Cause.** The absent replicas were left out of the mean, so a node seemed to be past the bound. Balancing gives up no zone while nodes may soon return, unless a job waits for the bounds.
  But this job had replicas in the absent zone, and could not end before it returned. The move gained nothing.
- **Fix.** A job justifies such a move only if none of its shards has a replica on an absent node.
- **Wrong guess.** That only the checker was wrong. It does count a job with late replicas that the balancer leaves out, and by the balancer's counts no other node could take the replica. Matching them would have hidden the needless move, so the checker is unchanged.
- **Cost.** If the nodes never return, those moves come after the repair, and no longer before it.
- **Tests.** That seed, and `TestAJobThatWaitsForAZoneDoublesUpNoShard`, in which 19 of 20 seeds fail without the fix. `TestFaults` passes 400 seeds. It was not run on real processes.
