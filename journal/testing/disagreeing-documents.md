# Documents that disagreed

A review compared the brief, the promises, the manual and the protocol's comments. The stronger statement won wherever the product can keep it.

| Disagreement | Outcome | Test |
|---|---|---|
| Files go straight onto each replica and are ingested whole, yet some are rewritten or copied | That is the rule. The architecture page lists the three exceptions and their reasons, where it had named one. None takes the write path | |
| P9 has no exception, yet puts could fill a disk, and full ones made requests wait | P9 stands. What was not fixed is among the known issues. That deletes and drops need the reserve's blocks is now stated with the promises | `TestAFollowerTakesNoValueThatOverflowsItsVolume` |
| P10 needs no operator, yet one bad sector does | [Safety needs that wait](../cluster/waits-that-safety-needs.md), so P10 names it | `TestEmptyingADiskWithABadSectorEndsTheWaitForIt` |
| P12 has `status` name every broken path, yet one that refused only large uploads went unnamed | The product was fixed | `TestANodeWhoseGatewayRefusesLargeUploadsIsNamedUntilItIsMended` |
| Any later backup cleared a failed one, or only one with its tables | Only one with its tables | `TestAFailedBackupShowsUntilALaterCutStandsInForIt` |
| A standing backup's point counted as a good backup in the manual, but not in `admin.proto` | It counts. The comment was wrong | |

## Going back to the first two releases

The manual said that they upgrade like the third, whose processes can go back until they have joined. We built all three, and ran today's program for 5 s on a node's and a coordinator's folder of each.
The third release opened them again. The first two refused them, and their clusters went on serving without those processes.

Opening a folder marks it with format 3, before anything is stored that those releases would misread. Putting that off would take a mode that writes only their formats, which the third and fourth releases lack too.
So the manual now says that there is no way back to them.
