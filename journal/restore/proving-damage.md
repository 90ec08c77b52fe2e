# Proving damage, and checking a store before a restore

## The problem

Three reports were wrong or late.

- A gateway answered every request with one HTML page and status 200 for four seconds. The page's length was the same wrong
  answer six times in a second, which counted as damage, and a third of the intact tables failed.
- When a lifecycle rule removed 8,000 data files, the job said "retrying" for 100 s. Damage was reported only once every file of a
  shard had been tried six times, each time with a read of the root.
- A dry run passed a backup with no data files. Its sample of reads did fail, but that only cost the plan its expected time.

## Proof

Only a missing file had been weighed against the root, and only against the root's presence. Now every wrong answer (missing, size
or hash) counts only if a reading of the root that began after it gives the job's own SHA-256. A failed reading restarts every
file's count. Answers that arrive during one reading share the next, so a thousand missing files do not cost a thousand readings.

| Option | Verdict |
|---|---|
| Look at `Content-Type`, or for HTML | No: it covers one kind of gateway, and a real file can be stored with any type |
| Read the root once, when the count is full | No: an outage that ends between the last wrong answer and that reading would pass |
| **Read it after each wrong answer, shared** | Chosen |

## Reporting at once

A download now ends two seconds after its first proven file, and the damage is reported with whatever else is proven by then. The
catalog leaves those tables out, and the next download takes over the checked files and the counts of the others. A running job's
progress carries the first damaged file.

Ending at the very first file would cost a catalog write and a new file list for each damaged table, of which a shard can hold
thousands. The price of ending early is that a failed table names some of its bad files, not all. The dry run finds the rest.

## The dry run

| Option | Requests for 1.1 million files | Verdict |
|---|---|---|
| Read a byte of each | 1.1 million | Right, but minutes long, and it draws 503s |
| List, and believe the listing | 1,100 | Wrong for a thawed object, which still lists as archived, and impossible without `s3:ListBucket` |
| **List, and read a byte of each file that the listing does not clear** | 1,100 to 1.1 million | Chosen |

The listing is cut into up to 32 ranges at names from the manifest's random sample, so it needs no knowledge of the layout. It is
kept as one 8-byte hash of name and size for each object. Sixteen files are read in any case, at their last byte, which finds a store
that lists but refuses reads, or that ignores ranges. A folder is not listed: opening each file also checks links and permissions.
