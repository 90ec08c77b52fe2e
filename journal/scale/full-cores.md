# A restore on real machines whose cores are full

## Questions, written before each run

1. **18 one-core machines.** Where does a node's core go, in the node, the kernel and the tunnel, and how fast is a bare download on the same machines? One machine has no tunnel, no capped disk and no unequal processors, so its profile may rank the costs wrongly.
2. **45 machines, the smallest size that showed the fault.** With the leader deciding on sharing, and writes past the page cache, what is left of the gap, and which moves are wasted, with and without the faults? Does `SCHED_BATCH` help a node on one core?
3. **45 machines, in turn with the release.** The machines of the second run were a quarter idle, where those that showed the fault had none to spare. With another program taking 10 to 50% of each core, does the release fail as it did, and does this version hold? What then limits it?
4. **150 machines,** with the same load on their cores. Does that hold at the size of the target, where the release did worse than on 45, and through the faults?
