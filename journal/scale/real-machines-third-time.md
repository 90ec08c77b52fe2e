# Fewer moves, turns at recovery and the new cut on real machines

## Questions, written before each run

1. **150 one-core machines with 55 MiB/s disks.** [The last such run](real-machines-again.md#150-machines) took 1.15 floors and moved 21% of its replicas. Twelve machines showed neither, and the causes were
   inferred from a model. Were they the right ones? Does the job now end within 1.12?
2. **The same machines with about 140,000 small shards.** On one machine, 150 nodes share 32 cores, so a restart there measures the machine. How long do clients wait when a zone returns, and after everything restarts?
   Does a point every minute hold writes for under 100 ms, and cost them under 15%? Small shards ask this at a fifth of the cost of 36 TB.
3. **The whole 36 TB on thin disks, with the same faults as before.** The model explained only half of that run's moves and of its late zone, and a zone that hands its SHA-256 work to others has run only in the model.
   Does the job now end within 1.10 of the nodes' steady rate? Do all shards serve within 15 s of a restart, once the coordinators have less log to replay?
