# Late requests

**The problem.** Tests showed a deletion, a hold and a root each taking effect after its sender, or that one's successor, had gone on. No store can make a request depend on another object, and holds use no clock.

| Option | Outcome |
|---|---|
| Delete on condition of a generation or ETag | Not built. S3's ETag follows the content, so it is the same after a copy has put the object back, and folders have none |
| One owner for all of a standing backup's holds | Not built. It misses a hold that arrives after the job's end, and so every single backup's |
| A tombstone for every pruned point | Not built. A point a minute makes 525,600 a year, in a folder that is listed each minute |
| **Leave word only where a request may be in flight** | Chosen |

A request may be in flight if a try got no clear refusal, which `objstore.OnUnanswered` reports, or if a new leader has inherited the job.

| Request | Word that is left | Ends |
|---|---|---|
| A backup's or command's hold, or a root | `late/NAME`, and a tombstone when the point is pruned | Never. Both are empty |
| A deletion | Its name in the prune's notice | With `--release` |

The marks have a folder of their own, so that a standing backup's listings of holds do not grow.

**Left as it was.** A prune that is killed outright leaves its whole notice, since nothing tells it from one that is paused. So does a backup that is cancelled while it stores its root, with its hold. The random schedules still have no late requests; scripted tests cover them.
