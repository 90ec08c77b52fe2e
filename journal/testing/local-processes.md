# Knowing which local processes are ours

## Problem

`up` and `down` are separate runs of the program, so the second is not the processes' parent. Meanwhile people and fault
tests kill processes, wipe their data and run other clusters. A pid file may then name a zombie, which answers
`kill -0`, or a stranger that reused the pid.

## Options

| Option | Verdict |
|---|---|
| The pid file and `kill -0` | Wrong for zombies and reused pids |
| Compare `/proc/PID/cmdline` | Linux only, and breaks when the lab changes a command line |
| Pebble's lock file | Goes with a wiped data folder, and is not held during start-up |
| A lock that the child inherits | Built. The kernel drops it at death, before the zombie stage, and the child needs no code for it |

A process that was just sent SIGKILL holds its lock a moment longer, so `up` checks every process again in each round of
its wait, and not only at the start. At first a program that a server started, such as an AWS credential helper,
inherited the lock and kept it while it lived. The server now marks it close-on-exec, which is the one line that the child needs.

## Ports

A process keeps its address for life. Ports from the kernel (`:0`) come from the range that outgoing connections use, so
one can be taken while its process is down. A loopback IP for each cluster would need no bookkeeping, but only Linux has
them without set-up. So ports come from below 32768, in blocks of 16 that are claimed by a link to the cluster's folder;
deleting the folder frees them. Clusters of different users, or with different `TMPDIR`s, are kept apart only by random
choice and a probe.

## Measured

With 1,003 stand-in processes that serve only the transport and a list of members, on 32 shared cores at a load of about
30, three runs: `Up` took 1.0, 1.5 and 1.8 s; a second `Up` 0.4 to 0.9 s; `Down` 0.3 to 0.6 s.

With 1,000 real nodes and 3 coordinators, at a load of 70 to 100, one run: `up` took 7.8 s, a second `up` 1.9 s and `down` 2.0 s.

One wrong guess: `up` first waited for every process in its layout to be listed as live. A removed coordinator drops out of
the list, so that wait could never end; it now passes over retired processes.
