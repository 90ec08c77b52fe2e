# The new pacer, early opening and the new leader on real machines

## Questions, written before each run

1. **Twelve one-core machines with 55 MiB/s disks.** The pacer was tuned on one machine, beside a program that stands in for a virtual machine's host and tunnel. That set-up never
   reproduced the real machines' slowness without clients, and cannot say whether spare threads help on a machine that truly has one core. Does the restore reach 1.12 floors there,
   with every table serving at 0.80, and puts' p99 under 250 ms? If not, what do the nodes wait for? Twelve nodes are the fewest with four in each zone.
