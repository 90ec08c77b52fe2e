# Followers can serve no reads if their disks stall without warning and the leader then fails (open)

- **Found by** the work on [a move off two full disks](move-stops-follower-reads.md).
- **How it shows.** Two followers stick in a log write before their disks count as full, as when they freeze, and the leader then fails. No key of the shard can be read until a disk takes writes again. No answer is wrong.
- **Cause.** A follower serves from a list of the keys that its unapplied entries change. Only its own goroutine can make that list, and does so only when it has reason to expect a stall. Once it is stuck, it cannot.
- **Not tried.** Making the list before every write would mend it, but every follower would decode every entry twice. Better: publish the unapplied entries themselves, and let the first reader decode them.
- **Related.** An unapplied drop, split, merge or change of voters also stops all of the shard's follower reads. One change of voters could be allowed, as the quorums before and after it overlap.
- **Test.** `TestFollowersServeReadsWhenAWriteIsTheFirstToFindTheirDisksFull`.
