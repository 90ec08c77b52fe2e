# Kills and real power cuts during start-up and loads

A check of the fixes in bug-crash-in-start-up.md, bug-torn-list-of-attached-files.md and bug-mixed-folders.md, made by their author.

Three nodes and three coordinators each had an ext4 disk of their own. Four clients restored a backup of 40 KiB files again and again, changed and dropped its tables, and compared every get and scan with a model.
Each round waited for a load to begin, and struck one node, a node and a coordinator, all nodes or all processes. It then struck them up to three more times as soon as their start changed a database's folder.
Half of the strikes were `kill -9`, and half shut the file system down without a flush (`EXT4_IOC_SHUTDOWN`).

| Rounds | Kills | Power cuts | In start-up | In a load | Restores | Requests | Wrong answers | Disks set aside | Failed starts |
|---|---|---|---|---|---|---|---|---|---|
| 277 | 324 | 331 | 377 | 252 | 497 | 765,211 | 0 | 0 | 0 |
| 211 | 243 | 260 | 291 | 201 | 416 | 643,268 | 0 | 0 | 0 |

The second run came after the changes to repair and to replication. `verify` agreed at the end of each. This was not run on the code before the fixes, so it does not say how likely it was to catch those bugs. Such a cut does not reorder or tear sectors; the engine's tests model that.
