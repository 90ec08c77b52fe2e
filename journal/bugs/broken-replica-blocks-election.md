# After a power cut, a damaged coordinator with the longest log kept the catalog down

- **Found by** an independent test of power cuts and damaged disks.
- **How it showed.** Power failed while only the leading coordinator had stored its last entry, and its checkpoint was then found damaged. With every process up, the other two elected no leader, so no table could be read.
  The error advised `recover --gone`, which is refused for a running process.
- **Cause.** A damaged checkpoint broke the replica. A broken replica can never lead, but it still tells recovering members where its log ends, which is the least that a candidate must have. It is replaced only once there is a leader.
- **Fix.** A coordinator that has lost only its checkpoint goes on as a member that holds only the log. It votes, can be elected, and hands over once another has its log. It asks to be refilled only when the others can spare its vote, one at a time.
  So one whole checkpoint now also mends two damaged ones, which used to take `recover --catalog`.
- **The same mistake elsewhere.** Any replica can break for other reasons, a shard's too. Its host now says so, and a proven disk excuses it like an absent member.
- **What stays.** Without witnesses, two restarted members still wait for the log of one that is broken in another way. They cannot tell an entry that only it stored from one that it committed with a member whose disk was then rolled back.
  Excusing it there too was rejected for that reason. Emptying the broken one's data folder ends the wait.
- **Cost.** While it holds only the log, that log is not truncated.
- **Tests.** `damage_test.go` in `internal/coordinator/raftgroup`, and `TestABrokenReplicaWithTheLongestLogBlocksNoElection`.
