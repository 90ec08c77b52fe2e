# A leader answered after its clones had gone on with two of three nodes

- **Found by** the model `old_catalog.pml`, with `CLONES`.
- **How it showed.** Three coordinators and three nodes keep the catalog. Clones of the coordinators were elected by two nodes, and made a change. Those two lost their disks, and called the original leader, which then answered without the change.
- **Cause.** A leader goes on with one node once the others have lost their disks. That quorum shared no process with the clones' election.

The original leader sees the same whether or not there were clones. So either it must wait, or they must.

| Option | Verdict |
|---|---|
| A lost disk is never an excuse | The simplest. But three nodes that lose two disks would always need a forced recovery before `recover --shard`, which the released manual does not ask for, and a restore could not reload its shards by itself |
| Go on, but answer nothing until an operator agrees | The same, and the leader would still give orders |
| Every election needs all three nodes | One lost machine would stop the catalog |
| Stop relying on a node once it has been absent for some seconds | Spares the wait below in most cases. But the only survivor is often the node that was down, and the outcome would depend on timing |
| **The list of keepers names the coordinators' runs** | Chosen |

- **Fix.** A quorum with one node must include the three listed runs. An election must hear from one of them, or from a later run that holds the same file lock, or else from every node that has its disk. Memory is never cloned, so the two always meet.
  A leader lists a new run as soon as it answers, by an ordinary change of keepers. Lists with four nodes or more need none of this, since two of four meet any three.
- **A gap in the first design.** A write could count answers from before the disks were lost, and from a run that had since been rolled back under the same lock. Such a write is now confirmed again. Neither check reaches that case; it was found by reading.
- **A bug of the first fix.** An independent test showed that six nodes can have such keepers too, while one is down. A reboot of everything then waited for one node, against P11. Clusters of six nodes or more now list no runs, and so never go on with a single node.
- **Cost.** If all three coordinators reboot at once while one of three nodes is away, the catalog waits for that node or for `recover --gone`. After a power cut, that cluster's shards wait for the same. Each restart of a coordinator adds two records. `Keeper.run` needs cluster version 5, so before `upgrade finish` two lost disks take a forced recovery. That is needed, as clones of the earlier release would ignore the list.
- **What it assumes.** A node that calls from its address with an empty disk has lost its old one. At first [any namesake counted](namesakes-excuse-the-keepers.md), which was a bug.
- **Tests.** `runs_test.go` in `keptlog`, whose simulation fails at seeds 2 and 3 with either rule taken out, and `TestCopiesOfAllCoordinatorsWaitForTheThirdOfThreeNodes`. The model holds with clones and two lost disks in 12.5 million states, and fails without either rule.
