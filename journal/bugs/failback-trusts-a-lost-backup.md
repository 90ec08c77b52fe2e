# A failback deleted the only copy of acknowledged writes

**Seen:** the store was lost, or the newest point damaged, so the standby was promoted with `--now`. `restore --follow --replace` on the old cluster then exited with 0, and discarded the writes of that point.

**Cause:** a backup that had once succeeded, or a manifest that matched the tables, counted as a copy. Neither shows that the data can still be read.

**Fix:** the nodes read whatever that backup does not share with the newest point, before any table is given up.
