# Thin disks, and files made on request

A node of the 36 TB restore holds 720 GB, and no test machine had such a disk. Faults that come only with [that density](../scale/full-density.md) went unseen.

Each value is a piece of one repeating random pad. Such blocks do not compress, so the pieces lie verbatim in every pack, table, copy and backup,
and a file system can store them as references. 1 GB on a node took 2.7 MB.

| Choice | Options | Why |
|---|---|---|
| Where the disk runs | A FUSE process, or a wrapper inside the node as for slow disks | A wrapper needs no root, but a rehearsal should run the real `serve`, and the disk's CPU and index should not count as the node's |
| The tables' values | The same for all, or a place in the pad for each | The prototype shared them so that files could be hard links, and data in the wrong table then passed for right. Hashed places would collide about 12 times among 2,560 tables. A fixed stride in a pad of prime length never does |
| Data files | Stored thin, or made on request | Stored, 36 TB would take about 100 GB on each store. Made on request, only the manifest is shipped. It costs 1.1 CPU-seconds for each GB, once |
| How the store learns the data | Flags, or a recipe beside the manifest | The recipe cannot differ from the manifest, and `lab store` needs no new flag |
| A node's 4 GB | A cgroup, or telling the node and judging its peak resident size | The peak needs no rights, and says by how much a node misses. It does not show what a squeezed page cache costs |
