# A model of weak machines

On 150 one-core machines beside clients, f33ba29b took 2.31 times its disks' floor, and no row of the lab showed it. The cores were full, and every byte between nodes cost both ends.
`lab bench weak/fleet` is the model with which that was explained. [The lab's page](../../internal/lab/README.md#processor-quotas) describes it.
