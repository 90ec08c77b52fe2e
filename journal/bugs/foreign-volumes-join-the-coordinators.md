# Another cluster's coordinator volumes were given a seat

- **Found by** an independent test of operators' mistakes.
- **How it showed.** A coordinator started once with the `log/` and `checkpoints/` of another cluster's. They left their group, whose catalog then waited for them until they were emptied.
- **Cause.** Only `IDENTITY`, on the volume above them, named their cluster. Without it the process stated none, and was taken for a blank one.
- **Fix** (`internal/storage/engine/identity.go`). The log database holds the cluster's id too.
- **Rejected.** Refusing volumes that are not those of the folder above. That would also refuse a process's own, after a spell on new ones.
- **Limit.** A coordinator's folder from an earlier release states its cluster only once it has loaded its catalog.
- **Test.** `TestVolumesKeepTheirClusterUnderAnotherDataFolder` in `internal/storage/engine`.
- **Cost.** One key, which earlier releases ignore.
