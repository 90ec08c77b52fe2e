# A rollback reads every pair, and skips only downloads

**The problem.** A rollback [succeeded over a table that could not be read](../bugs/rollback-succeeds-over-rot.md). Only reading finds rot, so the question was how to read one copy before the switch at the least cost.

| Option | Verdict |
|---|---|
| Check all three copies after the switch, and nothing more | `--wait tables` still passes over rot. The job can then only pause, since clients have written and a reload would discard that |
| Take the shortcuts out of the comparison | It then downloads every file that has no digest, and the hash list of every range that has slices. And the database's iterator may answer from either cache, which hides rot |
| Verify each part, and then compare it | A part has up to 64 files, and a node works on 32 at once. They outgrow the system's cache, so the disk would read whatever differs twice |
| Check all three copies before the switch | The bad data would serve three times as long, and one absent node would hold the switch up |
| Verify about 4 MiB, compare that, and go on | Built first. Verifying sums the pairs and then checks their blocks, so whatever differs was passed over three times. `rewind/uniform` opened after 43 s |
| **The same, but sum only where that can save a download** | Chosen. Elsewhere the blocks are checked, and the comparison walks the pairs. Downloads are unchanged, and the sum that was read checks each shortcut. 26 s |

Each stretch also ends a response. Otherwise a table that does not differ would show no progress for minutes, and `status` would call its job stalled.
A shard's files leave the system's cache once for each call, and not for each part: thousands of small tables can share one file.

## The times

One run of each, by the sixth release's lab with `--program`, on thin disks of 55 MiB/s. The machine's 32 cores had a load of 50 to 140 from other work, so small differences mean nothing. Each cell has the sixth release, and then this one.

| Row | A reload's floor | Opens | Succeeds | Pause | Downloads | Writes |
|---|---|---|---|---|---|---|
| `rewind/tenant --scale 0.005`, 1.4 GB | 12 s | 8.8, 18 s | 44, 62 s | 0.7, 1.1 s | 0.33, 0.33 | 0.16, 0.37 |
| `rewind/uniform --scale 0.01`, 3.6 GB | 31 s | 15, 26 s | 94, 101 s | 1.9, 2.2 s | 0.33, 0.33 | 0.09, 0.07 |
| `rewind/clustered --scale 0.02 --nodes 3`, 3.6 GB | 62 s | 8.2, 28 s | 14, 101 s | 3.9, 3.4 s | 0.007, 0.007 | 0.05, 0.05 |

- The clustered row pays the whole price, since it used to skip 99% of the table twice. Its goal of a twentieth of a reload's time can no longer be met: one copy is a third.
- Thin files bypass the system's cache, so there the second pass over what differs reads the disk again. A real disk should be spared that, which has not been measured.
- The last check takes 2.4 times a reload's floor where every shard has changed, in both releases. It too passes twice over such files, and reads only one shard for each node at a time. That is the place to gain time.
- The tenant row counts all that the disks write during the job, the other tenants' writes too. A second run of this release wrote 0.07, opened after 21 s and succeeded after 60 s, with the same patch of 12.6 MB. So that share is mostly chance.
