# Measuring on many machines

The plan was four runs on small virtual machines, each only once the one before had passed: a dozen machines under real
faults; 150 one-core nodes with 32 MB files; the same with 64,000 tables and 1.1 million files, with and without faults;
and about 1,000 machines once.

## Serving terabytes from small machines

150 nodes at 60 MB/s read 9 GB/s, and 1,000 nodes with more data than memory need a backup of nearly 2 TB. A store
machine has a 32 GB disk and 4 GB of memory per core.

| Option | Cost | Verdict |
|---|---|---|
| Each store machine keeps a slice of a real backup | 60 or more machines for 2 TB, read at disk speed, and requests must be routed by name | Not built |
| Make each file from the seed when it is asked for (`lab gen --virtual` wrote the manifest for this) | At 140 MB/s a core, 64 cores for 150 nodes and 430 for 1,000. The manifest needs every file made once beforehand, and a range request makes the whole file | Removed; nothing ever served it |
| The nth file of every table has the same bytes, as hard links (`lab gen --distinct`) | 242 GB in 64,000 tables and 1.1 million files took 45 s (51 CPU-s) to make and 2.1 GB to hold, in tmpfs on a busy machine | Chosen |

Files hold table-relative keys, so one body is a valid file of any table. The emulator needed no change. Nodes cannot
profit: they keep no cache by digest, and each name is requested, hashed, written and read back. Two things are lost, and
belong beside any figure. The largest table is cut to about `--distinct`, not a quarter of the backup. And a check cannot
see two tables' nth files changing places; the one-machine benchmarks and fault tests, whose tables all differ, can.

A job has one URL for all nodes. Without `?endpoint=`, each process's standard `AWS_ENDPOINT_URL` picks its store machine,
and since a backup is a pure function of its flags, every store makes its own identical copy.

`lab fetch` is the floor (download, hash, write, sync), and `lab check --part` shares the reading of every key among
machines. `lab check` used 25 CPU-s for 15.5 million keys (1.6 GB stored), so a node's machine can check its own share of
a large run in about half a minute.

## A rehearsal on one machine

Four nodes with `GOMAXPROCS=1` and their data in tmpfs, the store at 30 ms (p99 200 ms), and a 150-node run's share of
the work: 6.46 GB in 1,706 tables and 29,333 files, 4.8 GB a node. `lab chaos --external` ran beside it, with no faults.
The machine's load average was above 120 on 32 cores, so only the CPU figures mean much. One run.

| | |
|---|---|
| Restore | 63 s, of which the last tenth of the bytes and settling took 19 |
| Node CPU | 30 to 32 s each, or 6.5 CPU-s per GB per replica, with the clients' requests |
| Node peak memory | 270 to 323 MB during the restore |
| `verify` | Every replica equal to the backup; 28 to 31 CPU-s a node |
| `lab check` | A quarter of the keys, all right |
| `lab chaos --external` | Passed |

This says nothing about real disks, networks or power cuts.

## Runs

None so far: the provider had no machines to give.
