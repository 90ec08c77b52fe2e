# A second `bootstrap` denied the old tables

Three coordinators and two nodes came back empty, while four nodes with data were down. `bootstrap` founded an empty cluster, which answered `no such table`.
`up` did the same on emptied folders, without being asked. No running process can know better, but the operator's folder can.

**Fix.** `init` writes `new` into the folder's file `founding`. Only such a folder sends the order. Any command that succeeds on a founded cluster replaces that word
with a random code, and `--found-again CODE` permits one more founding. So the flag is of no use in a script that runs again. `TestAFolderFoundsOnce` covers it.

| Option | Why not |
|---|---|
| Record the cluster's id at the founding | Folders of earlier releases have no record, and would found again. It also needs the id in the protocol |
| Let the coordinator refuse, on a field of the request | The previous release refuses an unknown field, so `bootstrap` would fail during an upgrade |
| Copy the permit to each operator's folder that is issued before the founding | Built first. An independent test showed that an offline authority never hears of the founding, so a folder that it issued years later founded again |

So the permit now moves to the first operator's folder that is issued. A deployment that then founds from the authority's folder, or from a second operator's, is refused and told which to use.

A copy of the new folder never heard of the founding, so [only the original counts](../cluster/worlds-that-look-alike.md).
