# A rollback reads every pair, and skips only downloads

**The problem.** A rollback [succeeded over a table that could not be read](../bugs/rollback-succeeds-over-rot.md). Only reading finds rot, so the question was how to read one copy before the switch at the least cost.

| Option | Verdict |
|---|---|
| Check all three copies after the switch, and nothing more | `--wait tables` still passes over rot. The job can then only pause, since clients have written and a reload would discard that |
| Take the shortcuts out of the comparison | It then downloads every file that has no digest, and the hash list of every range that has slices. And the database's iterator may answer from either cache, which hides rot |
| Verify each part, and then compare it | A part has up to 64 files, and a node works on 32 at once. They outgrow the system's cache, so the disk would read whatever differs twice |
| Check all three copies before the switch | The bad data would serve three times as long, and one absent node would hold the switch up |
| **Verify about 4 MiB, compare that, and go on** | Chosen. The disk reads each byte once, downloads are unchanged, and the sum that was read checks each shortcut |

Each stretch also ends a response. Otherwise a table that does not differ would show no progress for minutes, and `status` would call its job stalled.
A shard's files leave the system's cache once for each call, and not for each part: thousands of small tables can share one file.
