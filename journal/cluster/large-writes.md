# Holding every process to its memory

## The problem

Eight puts of 16 MiB took a leader to 1,358 MiB. Steady ones took a node of 512 MiB to 574 MiB. In a container of 256 MiB the kernel killed
`import` and `inspect --check`, and no process read `memory.high`. [An earlier attempt](../bugs/bursts-of-large-values.md) had only shrunk Raft's queues.

Heap profiles showed a leader allocating about a dozen copies of each value. Pebble rounded a batch of just over 16 MiB up to 32, a flush held
four copies, in each of two databases, each follower cost two, and the garbage collector doubled it all.

## Nodes

Peak resident MiB of the leader, with three nodes, eight writers and one shard. Each row adds one change, so its gain is the step from the row above.
Each figure is one run on a busy shared machine. The small nodes read their limit from a mock cgroup, so that they could pass it.

| Change | 8 puts, no limit | 32 puts, limit of 512 MiB |
|---|---|---|
| Before | 1,358 | 574 (48 puts) |
| The heap grows by twice its scanned part or by 64 MiB, and not by its whole size | 700 | |
| Batches of the exact size; writes get a third of the budget, and are decoded only once admitted | 638 | 563 |
| The log stores large entries in pieces of 256 KiB | 510 | 440 |
| `malloc` maps blocks of 1 MiB or more by themselves | 486 | 399 |
| Only as many writes arrive as can soon be worked on | 438, 451, 465 | |
| A link sends a large entry from the log's own bytes | 417, 418, 438 | 387 |

The last but one row looked like enough, until two more runs gave 494 and 496 against the test's 512.

Pieces are a new stored format, so they are used only in a folder that is marked with format 4. Coordinators' entries are about 1 MiB at most, and stay whole.

**Not built.** Pebble's blob files would keep large values out of the data's compactions too. But sizes, excises and read-back all read sorted
files directly, and assume that they have no blob references. That is most of the 300 MiB that a follower still needs.

**Cost.** Two stuck writes of 16 MiB now hold up a large node's other writes over 32 KiB, where it took eight. They no longer hold up its large reads.
In three alternating runs, 192 puts of 1 MiB from 64 writers took 5.2 to 7.4 s before and 5.7 to 7.7 s after, and the highest peak fell from 670 to 411 MiB.
An import of 480 MB with ample memory took 4.9 to 5.3 s of CPU before and 5.0 to 5.5 s after, and fell from 586 to 380 MiB. The machine was too busy to show a cost of a few percent.

In real cgroups of 512 MiB, nodes then took 32 puts of 16 MiB, an export, `verify` and a backup, and peaked at 344 MiB.

## Commands

Only `serve` fitted the runtime to its limit. Now `Main` does, and each stage's buffer is at most an eighth of the memory (`limits.Buffer`).

The wrong guess was that this would do. `import` then peaked at 174 MiB, and was still killed, 0.3 s in, with a heap of 85 MB. The unwritten pages of
its temporary file count towards the limit, and cgroup v1 does not slow a writer down. It now syncs that file after each eighth of the memory, which on a large machine is next to never.

The newest automemlimit does not read `memory.high`, so `limits` walks the cgroup's folders for it.
