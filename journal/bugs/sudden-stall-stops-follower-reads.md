# Followers served no reads if their disks stalled without warning and the leader then failed

- **Found by** the work on [a move off two full disks](move-stops-follower-reads.md).
- **How it shows.** Two followers stick in a log write before their disks count as full, as when they freeze, and the leader then fails. No key of the shard can be read until a disk takes writes again. No answer is wrong.
- **Cause.** A follower serves from a list of the keys that its unapplied entries change. Only its own goroutine can make that list, and does so only when it has reason to expect a stall. Once it is stuck, it cannot.
- **Fix.** After every round a follower publishes the unapplied entries themselves, and the first reader decodes them. Making the list each time would decode every entry twice.
  In `BenchmarkOneGroup` a write costs 3 more allocations and about 450 more bytes, of 122 and 10 kB; the time was within the noise of a busy machine. Entries that are not in memory are still listed only when a stall is expected.
- **Related.** An unapplied drop, split, merge or change of voters also stops all of the shard's follower reads. One change of voters could be allowed, as the quorums before and after it overlap.
- **Test.** `TestFollowersServeReadsWhenAWriteIsTheFirstToFindTheirDisksFull`.
