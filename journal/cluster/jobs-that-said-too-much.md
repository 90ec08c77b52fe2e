# Jobs that said more than they knew

Three ways in which a job claimed something that it had not established. Refusals are in [their own entry](final-refusals.md).

## Success on a census of a few shards

Five recorded jobs succeeded with a leader skew of 1.8 or 5, three of them half a second after a change of coordinator. The suspect
was `Informed`, which turns true once every node has *connected*. Reports follow later, 256 to a message.

The simulation reproduced it at the first try: a new leader hears of the job's own two shards, and of none of the older job's. The census
counted three leaders, saw a skew of 3, found no healthy shard to move, and concluded that nothing more could be done.

| Option | Verdict |
|---|---|
| Make `Informed` wait until each node says that it has sent everything | Needs a new field, and misses the other two cases, which had no change of coordinator: a shard in mid-election has no leader to count either |
| Refuse success whenever the bounds do not hold | A cluster whose disks or zones cannot meet them would never finish a job |
| No verdict while any shard is unheard of | Chosen. A shard is heard of once its live members have reported, and it has a leader or is known to be unavailable |

## A backup that left tables out

A table whose restore had failed was missing from the next backup and export, and both exited with 0. They now fail unless
`--allow-partial` is given. The question was where a partial backup records that.

| Option | Verdict |
|---|---|
| An object beside the root | The first release could still read the backup. But the digest would not cover it, a copy could lose it, and every restore would need one more request whose "not found" cannot be told from "denied" |
| A field in the root, only when something is missing | Chosen. The first release refuses such a root, which is better than restoring it as if it were whole. Complete backups are byte for byte as before |

## A cancelled backup that left objects

Cancelling closed each upload's connection. A store that had already received the whole body stored it anyway, after the only sweep.

A second sweep after a fixed wait would have made every cancel say "still deleting" for that long, and proved nothing. Instead an upload is
abandoned only while part of its body is unsent, since a store discards those; otherwise it waits for the answer. The job reports its
objects as deleted only when every node has confirmed that. An upload that never got an answer is the one case left, and counts for 30 s more.

Wrong guess: that a node could simply not confirm while a copy hangs on a dead mount. That blocked the sweep itself, which an old test caught.
The node now answers at once that it may still write.
