# Two worlds that look alike

Each wrong answer that was left had the same form. A command sees the same bytes in two worlds, and an action is right in one and wrong in the other.
No rule can then be right in both. The choices are to refuse in both until an operator says which it is, or to find one more thing to see. The options were weighed by reasoning.

## Refused

| Case | Why no rule can tell | Chosen | Cost |
|---|---|---|---|
| `--as-of` between roots of format 3 | Let a single backup be cut between two points of a standing one, and stored after the second. It gets no history entry, and no root names it. Once its objects are lost, the repository equals one in which it never ran | A root settles a time only if it names the point before. The search for traces went, and the fifth release's gaps no longer matter | Such times need `--point`, which the refusal names |
| `--as-of` after a copy's take-over in format 3 | The entry has the replaced terms, but not when they began or until when their cluster served. An onward copy has no point that is set aside either | Every time is refused. Format 4 records that as one overlap, which ends when it first hears of those terms | The same |
| A copy of the founding folder | It is byte for byte the original as that was before the founding, and emptied processes equal new ones | The mark names its own file and boot, so a copy or a disk's image is not new | Founding from a copy, or after a reboot, needs `--found-again` |
| A drill on copied disks at one coordinator's address | Its welcome equals that of a cluster whose other two coordinators have moved | The old rule took the silence of the other two as proof. A process now states a random number for its run, and only a run that the client has met before can vouch for a move | A client that misses two moves, and a restart of every process that it asks, needs a corrected `cluster.json` |
| A `--names` file from an abandoned history | Ids and versions recur | Rows name their term and revision, and nodes store the catalog's terms. A term that the folders lack may be later or abandoned, so it is refused | Removing the field overrides that. The fifth release's files have none, and get a warning |
| The output of a killed DuckDB job | DuckDB writes no marker, so whole files from a killed job equal the output of a smaller table | Any folder without a marker is refused, which replaced two warnings. No release has read folders, so no script breaks | `--assume-finished` for DuckDB, Arrow and folders made by hand |

## Not refused, since the safe side is the ordinary use

| Case | Why no rule can tell | What was done |
|---|---|---|
| A first backup below an unmounted share | A mount point with files, and no entry in `/etc/fstab`, is an ordinary folder. An empty working folder is the quick start's. A refusal in that world refuses every local backup | Folders such as `/mnt` are refused unless something is mounted on the way. `import` and `backups copy` say when they write to the root file system. The backup is whole, at the path that was given. Asking for a word before any backup to the root file system would stop every local script, and still miss a mount point on another disk |
| A plain gRPC client at a reused address | Its request has a certificate that both clusters trust, and nothing else. A client of the second cluster sends the same bytes | A header names the coordinators, and the example sends it. To require it would stop every existing client. Putting the addresses in its certificate would leave existing ones as they are, and lock new ones out when coordinators move |
| Copied or rolled-back disks before `upgrade finish` | The disks must still open under the fifth release, so a copy may run that program. With the new one, its first start equals the original's | Nothing. A refusal would stop the backups of every cluster that upgrades. The manual says that those fixes begin with that step |

A saved copy that turns out needless keeps `status` at 1 for the same reason: the node saves it because nothing shows that it is needless. Deleting the file is the operator's word.
