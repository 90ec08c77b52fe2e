# A removed node's process witnessed in its successor's place

- **Found by** two independent tests of membership, on real processes.
- **How it showed.** A node was removed and left running, and a new one took its name at another address. After one failed call, a coordinator sent its stamps to the removed process for good. With that coordinator's disk rolled back, the
  real node helped to prove it, and a table was lost. Once four such processes had been stopped, the coordinator called dead addresses, and the loss of one other coordinator stopped the catalog.
- **Cause.** A coordinator takes a node's word for its address before it admits the node, because after a power cut the catalog cannot record an address until it has reached its witnesses. It kept and stored any such address.
  And a removed process went on witnessing.
- **Fix.** A claimed address is tried only after the known one has failed, is given up when it fails itself, and is never stored. A node that is told of its removal refuses to witness.
  One that cannot be told is a twin of its successor, which [the rule for cloned witnesses](cloned-witness.md) covers.
- **Rejected.** Checking the claim against the catalog first. When the claim is needed, the coordinator has not yet applied its log.
- **Tests.** `TestAHostGoesBackToAWitnessThatARemovedProcessStoodInFor` and `TestAReplacedWitnessProvesNoOldDisk` in `internal/replication`.
