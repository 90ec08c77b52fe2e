# A restore on real machines whose cores are full

## Questions, written before each run

1. **18 one-core machines.** Where does a node's core go, in the node, the kernel and the tunnel, and how fast is a bare download on the same machines? One machine has no tunnel, no capped disk and no unequal processors, so its profile may rank the costs wrongly.
