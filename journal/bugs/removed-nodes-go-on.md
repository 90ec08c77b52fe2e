# Removed nodes went on serving, came back, or disturbed their successors

- **Found by** an independent test of membership, on real processes.
- **How it showed.** Two nodes that were cut off and given up kept a majority of their old group, and acknowledged writes after they had been told of their removal. A removed folder joined again once a successor had
  taken its name and was away for a moment. A removed process that still ran took its successor's links, so a copy never ended.
- **Causes.** A node only logged a refusal. The catalog kept a removed disk's id only in the record that the successor overwrote. A name's link went to whichever run had dialled last.
- **Fix.** A node that is told of its removal ends its run, and the next is never admitted, so it contacts no member. Witnesses refuse a removed node, which stops its writes and reads even before it is told.
  The catalog keeps the ids of removed disks, and refuses them under any name. A successor is a [later run](../cluster/twins.md). The question that `recover --gone` asks says to stop the process first.
- **Still so.** In a cluster without witnesses, two given-up nodes that reach each other and no coordinator serve their old group until they are told. Nothing can reach them to say so.
- **Tests.** `TestNodesThatAreToldOfTheirRemovalStopServing`, `TestARemovedDiskNeverJoinsAgain` and `TestAWitnessRefusesANodeThatIsGone`.
- **Cost.** Eight bytes in the catalog for each removed disk whose name is used again. Disks whose names were reused under the earlier release are not known.
