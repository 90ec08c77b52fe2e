# The baseline

Commit 92139d9, tagged `v0.1.0`, is the first at which the whole job was seen to work end to end: import, restore through the
emulator and SeaweedFS, export, 64,000 tables on 12 nodes, kill -9 of anything, and damaged files. Later versions are measured
against it.

It is for measuring, not for use. Fault tests later found that it can briefly hide pairs from readers after a drop or move
([chaos.md](../testing/chaos.md)), and the linter objected to a few lines of its tests. It has fixed pacing, no shared downloads, no
rate limit and no live backup. Moving work from slow nodes and the balancer were already there.

## Figures

`longshore lab bench even`, on an idle 32-vCPU EPYC VM, alternately with commit c3b3995, on a new seed each time.

| | Seconds | Over the floor | CPU-s/GB | Node peak, MB | Half the tables, s |
|---|---|---|---|---|---|
| `v0.1.0` | 41.65, 41.32, 40.95 | 1.03, 1.02, 1.02 | 39.2, 28.1, 28.5 | 156, 156, 166 | 3.5, 3.3, 3.3 |
| c3b3995 | 41.13, 41.34, 41.36 | 1.02, 1.02, 1.03 | 32.4, 29.0, 29.1 | 164, 159, 164 | 3.5, 3.3, 3.6 |

There is no difference. We had expected the first version to need up to 1.5 times the floor. Exact placement and nodes that
pull their own work were enough on even links, so all later gains are in the other rows: at the baseline, `store-bound` and
`request-bound` took 3.0 times the floor (single runs at reduced scale).

Near that commit, `plan` took 1.6 to 2.2 s and 303 to 404 MB for the 36 TB manifest (four runs on a busy machine).
