# What no rule can tell, and what was fixed instead

A review listed the faults that the project's own documents admitted. Each was tried again, by one question: is there a second world, in which the same action is right,
and in which the process sees the same bytes? If so no rule is right in both, and only a refusal of ordinary use is left. If not, there is something more to look at.
[An earlier entry](worlds-that-look-alike.md) gave up too soon on three cases, since it asked only what one machine could see. These options were weighed by reasoning.

## Something more could be seen

| Case | What shows it |
|---|---|
| [A data volume that a script has not mounted](../bugs/bare-mount-point-passes-for-a-new-disk.md) | The catalog remembers where it was mounted |
| [A plain gRPC client at a reused address](../bugs/plain-client-names-no-cluster.md) | Its certificate holds its folder's addresses |
| [A server of the fifth release at a reused address](../bugs/plain-client-names-no-cluster.md) | The other coordinators have left its version behind |

## Nothing more can be seen

| Case | The second world | What is left |
|---|---|---|
| A running client meets a cluster that went back to snapshots of its **memory** | The cluster was only paused. Every process has the same run, term and random state, and the client's signed name is one that this history could still give. A node could ask the catalog about each name that it has not heard of itself, but cached routes would then fail whenever the catalog is down | The promises assume that memory is never cloned. Such a return has already lost acknowledged writes |
| The same with disks only, before `upgrade finish` from version 5 | Signed names must keep the form that the fifth release's nodes check, which has no room for a term | It ends with that command. Clusters of the sixth release are past it |
| `export --from-disk` of two folders that `recover --shard` left behind, or of old snapshots | No recovery happened, and the nodes stopped at that moment. The folders have the same bytes | The command claims only every write up to when those nodes stopped, and takes any later folder or catalog that it is given as proof against them |
| `--names` with a list that the fifth release printed | It is this cluster's list. Its rows have ids and names, and ids recur in every cluster. Its sums are the backup's, which any write outdates | The file is the operator's word, and gets a warning. A refusal would need a flag that says the same again. The pairs are right under any name |
| A copy from a second history of the fourth release | None: [the cure](../bugs/inherited-copy-goes-unsaved.md) saves every copy that an earlier release left and that no order names | Its tests build the disks by hand. The chain of three real releases has still not been run |

## Credentials

None of these breaks a statement of [the manual](../../docs/security.md), which now has each caveat.

| Case | Why it stays |
|---|---|
| One node's credentials read and write every table, and can add revocations | Any node may be given any shard, forwards any request, and may hold the only record of a revocation after a forced recovery. To narrow that, the catalog would have to sign each right, and nothing would serve while it is down |
| They can answer at another node's address | Certificates hold no address, since nodes move. The same credentials already read and write every table, so a check of names would guard nothing more |
| `up` and the Kubernetes manifests share one certificate | `up` keeps the authority's key in the same folder, and one set of pods mounts one secret. Named credentials replace it without a stop |
| No process can be revoked before `upgrade finish` from version 5 | The fifth release's processes would not refuse it, so the command is refused |
| A client trusts a revoked server on a connection that is open, and a plain gRPC client always | Only another server can tell it, and the thief's server will not. A plain client runs none of our code. The manual's first step is to cut that machine off |
| A process that `cert revoke` cannot reach accepts the name | A process that is cut off cannot be told. The command names it and fails. Refusing all clients while cut off would end serving without the catalog |
| A name that was revoked after the last backup works again after a restore | No byte of it was stored. Up to that backup, the root's count of names shows a lost or hidden list, whatever the store answers |
| An empty coordinator hears another cluster's revocations | This was already cured: it keeps them only if that cluster becomes its own |
| A process's connections outlast its certificate | To close them would stop a whole cluster at one moment, since its certificates are issued together. `status` warns 30 days ahead, and no new connection is made |
| A revoked operator can found a cluster on emptied processes | They equal new ones, and hold no list. Any running process that still has its disk refuses the founding |
