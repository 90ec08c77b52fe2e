# A thousand nodes, three times in a row

## The problem

`lab bench thousand` had one verified run. In [three others](queues-and-blame.md#thousand) the cluster did not start, the job did not end, or the lab died.
The first suspect, that each change to a node ranked every node's witnesses again, has been mended.

## Runs

`longshore lab bench thousand --seed 1 --dir /dev/shm/D --timeout 330s --json`, in turns, on a 32-vCPU EPYC virtual machine with 128 GiB that ran nothing else.
Its host had other tenants: "waited" is the seconds for which the vCPUs waited for it, in all.

| | c3ae9b1d | 5a035de6 |
|---|---|---|
| Waited | 1,170, 7, 13 | 201, 12, 31 |
| Verified | **no**, yes, yes | yes, yes, yes |
| Seconds | over 330, 132, 130 | 172, 185, 188 |
| Of those, loading | 108, 105 | 108, 110, 109 |
| Of those, settling | 0.2, 0.2 | 39, 50, 54 |
| All tables open, in floors | 1.40, 1.38 | 1.44, 1.42, 1.42 |
| Moves for balance | 0, 0 | 595, 628, 592 |
| Nodes that the summary names as slow or absent | 0, 1 | 4, 5, 2 |
| The catalog, MB | 4.9, 5.0 | 7.1, 7.1, 7.1 |

## What they show

- **The job now ends about 50 s later**, though its tables open as early. At scale 0.04 the time goes to copies that bring neighbouring shards together.
  We take the cause to be that rewritten shards now count at their measured size, so the job merges those that are really small, over links of 0.2 MB/s. That was not tested by taking the fix out.
  Planning no shard under 1.5 MiB might avoid it, and was not tried.
- **A starved machine still ends no job.** In the release's first run, about 300 nodes were away and 82 were called failing. The later code met no machine as starved, so it is not shown to do better.
- The read-back takes the machine to about 110 GB. That fits our guess that the lab once died for lack of memory.

## A later series

The same command ran again, in turns as above.

| | c3ae9b1d | 759387c0 |
|---|---|---|
| Waited | 789, 425, 17 | 48, 7, 3 |
| Verified | **no**, yes, yes | yes, yes, **no** |
| Seconds | over 330, 134, 139 | 194, 177, 197 |

The release's first job did not end. The later code's third job ended, and then **the lab failed it, for a reason that is not known**: a filter on the output crowded the message out.
Eight runs with 30 nodes and faster links passed. Their leaders' skew was up to 1.25, so we guessed at P5's maximum.
Five clusters of 60 to 80 nodes on one overloaded machine starved each other, and no job ended in seven minutes.

To find the reason, that commit then took turns with a later one, with text output.

| | 759387c0 | 91fd618b |
|---|---|---|
| Waited | 101, 9, 7 | 13, 8, 11 |
| Verified | **stopped after 400 s**, **no**, yes | **no**, yes, yes |
| Seconds | not known, 193, 188 | 265, 241, 223 |
| Of those, settling | 50 to 51 | 84 to 103 |

- In both failures, the only complaint was P5's minimum: a node had 0 replicas, or 1, against a mean of 15. The job's summary had named that node as slow or absent. P5 exempts such a node, but the lab exempted only those that it had slowed itself.
  The earlier failure was probably the same. [The lab's check has been corrected](../bugs/lab-fails-a-node-that-the-job-named.md). A pause of one node gives the same failure on 18 nodes, but **what slowed these nodes was not traced**.
- The job now settles for 35 to 50 s longer again. The suspect is that [small shards prefer a neighbour that is not small](../bugs/small-restores-starve-every-job.md), which takes more copies. That was not tested.

`many-shards/1m` has [been read back](../bugs/read-back-before-the-failover-ends.md) only at scale 0.05.
