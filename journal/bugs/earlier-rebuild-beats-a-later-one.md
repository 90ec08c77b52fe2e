# An earlier `recover --catalog` won over a later one

- **Found by** an independent test of the fixes to `recover`.
- **How it showed.** The command was run twice on one coordinator, and soon afterwards on another. When the first returned, its stale catalog took over, and a table made since answered `no such table`; or no coordinator led again.
- **Cause.** A rebuilt roster's gen was the time in milliseconds, but at least 2^20 above the last. So each repeat put it 17.5 minutes ahead of the clock, and of any rebuild elsewhere in that time.
- **Fix** (`internal/coordinator/raftgroup/rebuild.go`). The gen is the time. It leaps only if the clock is behind the last gen.
- **Two more ways**, found by a review of that fix. Rebuilds on different machines were ordered by their clocks. And where the clock was behind the last gen, two rebuilds of one roster got the same gen, so neither gave way.
- **Their fix.** Nodes follow only rising leaps, and a catalog leaps past any node that is ahead of it. Before it gives an order, its leader now raises the roster's gen to the time that its leap stands for,
  so the rebuild that nodes followed last wins. A gen that leaps adds the clock's low bits, and is also the rebuild's identity. If two groups reach one gen all the same, the later rebuild wins.
- **Still so.** Clocks order two rebuilds that meet before a node has followed either. For one that nodes have followed, see bug-unfollowed-rebuild-beats-a-working-one.md.
- **Cost.** At most one more roster change for each leap.
- **Tests.** `TestALaterRebuildWinsOverOneThatWasRepeated`, `TestARebuildThatOutranksAnotherWinsWhateverTheirClocksSaid`, `TestARebuildThatNodesFollowLaterRanksHigher`, `TestTheRebuildThatNodesFollowedLastWins` and `TestTwoRebuildsOfARosterThatIsAheadOfTheClockEndAsOneGroup`.
