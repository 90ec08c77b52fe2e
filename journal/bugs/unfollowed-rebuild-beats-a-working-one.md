# A rebuild that no node had followed replaced one that was at work

- **Found by** an independent test of the fixes to `recover --catalog`.
- **How it showed.** The command was run on one coordinator and then on another. The first was started and used. When the second started, its catalog took over:
  a rename was undone, a new table became `recovered-ID`, and a `get` gave an overwritten value.
- **Cause.** Rosters were ordered by gen alone, which is the time of the command, whether or not a node ever followed it. The check at the first start looked only for the group that the rebuild had displaced.
- **Fix** (`internal/coordinator/raftgroup/rivals.go`). A rebuilt roster names the one that it displaced, and is marked before the first node follows it. A marked group ignores an unmarked rebuild that has missed it,
  and that rebuild gives way once the marked group has a leader. While the marked group answers without a leader, the other admits no node for 10 s, and for 3 s while any coordinator is silent, so that starting everything at once does not decide it by a race.

| Rejected | Why |
|---|---|
| Give way to any leader at the first start only (written, then dropped) | It misses a rebuild that starts before the working group does |
| Hold nodes back only for a rival that answers (written, then extended) | With the rival and the nodes started together, a node got in first in 2 of 3 runs. With a new connection to each silent address, still in 2 of 10 |
| Always rank a marked roster above an unmarked one (on paper) | A coordinator can know the roster of a group whose every copy is lost. It would void the last copy |
| Raise a leader's gen to the present time (on paper) | A stale rebuild that returns leads by itself, and would win |

- **Still so.** If the working group is silent or leaderless while nodes follow the other rebuild, that one is the last followed and wins. What it missed is undone as docs/repair.md lists.
- **Cost.** One more roster change for each rebuild, 3 s before the first node can join it if a coordinator is absent, and 10 s if a rival cannot elect a leader. The roster has three new optional fields, and a rebuild made by an earlier release is ordered by gen as before.
- **Tests.** `TestARebuildThatNoNodeFollowedGivesWayToOneThatIsAtWork`, `TestARebuildThatNoNodeFollowedGivesWayToOneThatStartsAfterIt`, `TestARebuildWinsOverARivalThatGetsNoLeader`,
  `TestARebuildWinsOverTheFollowedOneThatItWasMadeFrom`, and on real processes `TestTheRebuildThatNodesFollowedLastWins`.
