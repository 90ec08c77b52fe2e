# What prunes and copies read

**The problem.** Both trusted sizes, so a prune could delete the last sound point, and a copy could succeed onto rot. Only reading finds rot, and a repository may hold tens of terabytes.

## Prunes

| Option | Outcome |
|---|---|
| Read every kept point | Not built: the whole repository, every day |
| Demand a recorded check | Not built. Rot can follow the check, and it is one more step to forget |
| **Read what a successor does not share with each point that it replaces** | Chosen. Rot in a shared extent has already harmed the older point, so deleting that loses nothing |

| A prune reads | Before | Now |
|---|---|---|
| Every root, the listings, and each page of the kept points once | Yes | Yes |
| The whole manifest, checked as by a restore | None | Each series' newest points, and each successor |
| The whole manifest, to compare | None | The successor's oldest expired ancestor, and expired points that are not its ancestors |
| Data | None | The objects with an extent that the successor has and one of those lacks. A bundle is read whole |

Comparing with every expired point would take 1,440 manifests a day. But an extent passes only from parent to child, so one that the oldest ancestor shares is in all that follow.
The runbook's daily prune has about two successors, and reads the part of a day's changes that they still use. When a full point first replaces older ones, all of it is read.

## Copies

| A copy reads | Before | Now | With `--skip-existing` |
|---|---|---|---|
| The source's data | What the destination lacks | Also what it has wrong | As before |
| The destination's data | Parts of bundles that no present point named | All that any of its points names, once | What no present point names |
| Table pages, against the root | None | For each point | For each new point |

Prunes of the destination are refused while a copy runs, which now takes longer. None of this was timed at full size.

A point counts as sound if a restore could read it. Prunes and copies had also demanded objects that only a removed line names, which `inspect --check` skips. They still keep and copy those, but damage to one no longer fails a point.
