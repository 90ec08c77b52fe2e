# Two disks that took no writes, and one dead node, stopped reads

- **Found by** [an independent test of sleeping groups](../testing/groups-that-begin-asleep.md). It was first written down as a stated wait.
- **How it showed.** On six nodes, 1 to 3 of 9 shards served no read, in every run.
- **Cause.** A read that lacks one voter needs three witnesses of each other voter to say that its run is the latest. A witness with a stalled disk refused every call, although that answer needs no write.
- **Fix.** It now answers from memory, and says that it has stored nothing. The caller counts that towards checks alone, never towards stamps or proofs.
  Memory is enough: a later run is proven only by witnesses that refuse earlier ones, and each does so in memory first.
- **Half a fix at first.** On real processes with two frozen ext4 volumes, 6 of 9 shards had served no read, and then still 1. Its two sound members had voted for each other, which ended the old term, and their votes could not be witnessed.
  Followers now also serve reads by themselves when it is stalled witnesses that prevent the election.
- **What safety needs.** While no leader can be elected, a follower still serves no key that an unapplied entry changes. The lost leader may have acknowledged that entry, so the old value may be wrong.
  If only one follower holds it, the leader may also have failed before its own sync, and the other two may later elect a leader without it, so the new value may be wrong. To settle that takes a write on two disks.
  A drop or split is such an entry for many keys, and after a change of voters others may have taken writes. The rule is stricter than this argument: it also waits if both followers hold the entry, and for all keys of the shard in those cases.
- **Cost.** Two fields in the witnesses' messages. A call that a witness took just before it noticed its stall can still hang for its 10 s.
- **Tests.** `TestStalledWitnessesStillConfirmReads`, `TestFollowersServeReadsWhileStalledWitnessesPreventAnElection` and `TestAStalledWitnessConfirmsOnlyTheLatestRun`.
