# After `recover --catalog`, backups stopped, and the command did not say so

- **Found by** an independent test.
- **How it showed.** All three coordinators lost their disks. The recovery said that nothing was lost, and the manual that every job comes back. The standing backup stayed paused, which only `status` told.
- **Cause.** Only the coordinators' locks on their data folders tell a cluster from a copy of its disks, and all three were new.
- **Fix.** The refusal is right, so the procedure gains a step. The recovery asks each repository who owns it, and prints that answer: `--take-over` if the cluster only cannot prove itself, and the opposite advice after a failover. With two disks lost it prints nothing.
- **Not chosen.** Going on unasked, because the nodes have kept running. A cluster on copied disks can lose its coordinators and recover in just the same way, so that would take a new record of the nodes' locks, and one more way to count as the owner.
- **Cost.** One command by the operator, as after a power cut. The recovery waits up to 10 s for the stores.
- **Test.** `TestRecoveringTheCatalogGivesTheStepWithWhichBackupsGoOn`. It replaces a test that wanted points to go on with no step.
