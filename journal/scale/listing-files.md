# Listing a million files to 150 nodes

## The problem

Nodes get each shard's file entries from the leading coordinator, which keeps them in a spool on disk so that they cost no memory.
At a fifth of `tallowmere` the coordinator peaked at 293 MB. At full size it peaked at 1,430 MB, against a goal of 1 GB, and one
status call took 1.4 s.

No heap profile was taken at full size; the cause was worked out from the code. Each node lists eight shards at once. A stream read
all of its shard's entries, up to 3,000, and held them while messages of 256 KiB crossed a link of 2 MB/s. So what the spool had
saved came back, multiplied by 1,200 streams.

## The change

- A stream reads 128 entries at a time and sends 8 KiB messages. A piece's expected totals are summed on the way, and come with
  its last entries.
- Four streams read at once, and none holds its turn while it sends. Otherwise a status call or a Raft heartbeat waits in Go's run
  queue behind every stream that is ready.

Together they gave 486 MB and 0.77 s, and the restore went from 1.11 to 1.10 x its floor. One run each. A node has since come to
begin with two lists, not eight: see [thousand-nodes.md](thousand-nodes.md).

Letting nodes read the manifest's pages from the store would remove the step. It was not tried: it spends store requests in just
the scenario where those are the limit, and shards do not begin at page edges.
