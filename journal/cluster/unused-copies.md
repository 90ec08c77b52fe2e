# What a recovery did not use is left to the operator

**Problem.** Five independent tests in a row made `recover --shard` cost a better copy than the one that it chose. Each fix improved the choice, and the next test found a copy that the choice could not see:
one on an absent node, one not yet reported, one of half a shard, or an older one beside unnoticed rot. The deletion was the fault. "The shard serves" proves that other copies are spare only if the shard has lost nothing.

**Decision.** A shard's record keeps the gen of its last recovery, through splits and merges. A node saves any copy of a lower gen in a file before it deletes it or lets a snapshot replace it (`internal/node/unused.go`).
If it cannot, the copy stays and the snapshot is refused. A folder that was set aside cannot say which keys it has, so it stays if any shard was recovered since it was last used. A bad choice of copy now costs an import, and no data.

| Option | Why not |
|---|---|
| Keep other copies until the survivor has been read whole | It covers rot only, and not later writes |
| Leave unused copies in place | A node's store holds each key once, so it could never take the shard back. Three nodes would stay on fewer copies until an operator ran a new command |
| Save only copies that rank higher than the survivor | That trusts the ranking, which is what kept failing |
| Save them as small data folders | Each needs two databases and a reserve. Gzipped JSON Lines is a format that the product already promises to read |

None of these was measured.

**Two traps.** The part that a survivor splits off gets the gen of that order, though its pairs are old; it is known by having one voter. A node's identity takes on a recovery's gen only while the node has no copy to ask about.

**Cost.** Disk space and a `data_kept` problem until the operator deletes the files. A node with an old copy takes its new replica only after saving that, one copy at a time.
A snapshot that would replace any kept copy waits until its node has the shard's record.
