# A shard that was stuck amid a change of members did not count as lost

**Found by** an independent test of repair, twice, on real processes.

**How it showed.** Every node was live and one had a whole copy, but `recover --shard` said for ever that the shard had not lost its majority. In one case a move had ended in the group and
not in the catalog, and the two other disks were lost. In the other, a damaged replica had been deleted to be refilled in place, and then the leader's disk was lost.

**Cause.** The coordinator counted the members of the record that were left, and took any two for a majority. A record lists a leaving replica beside its successor, and the group counts at
most one of them in each majority. A replica that its node had deleted to make way sent no report, and so counted as sound.

**Fix.** While a record has leaving members, each replica reports who votes. The shard is lost if no member that is left knows of a majority that is left. That also covers a change
that is half done, which needs two majorities. A replica that a newer one on its disk has displaced is ruined.

The same reading found that a node went back to the displaced replica if its successor was ordered away too, and deleted the successor, which could have a vote. The newest now always stays.

**Cost.** None.

**Tests.** `internal/coordinator/members_test.go`.
