# A node that failed briefly made shards double up in its zone

- **Found by** `lab chaos` seed 510030, with `--ready-copies 1` and the trial `zone outage`.
- **How it showed.** Ten seconds after a paused zone had returned, one replica from each of the other four nodes moved to that zone's added node. The shards were doubled up for about a second.
- **Cause.** A failing node keeps its replicas, but they are left out of the mean. If it holds more than its share, the other zones' nodes seem to be past the bound, and the only moves that help cost a zone.
  `mayDoubleUp` waited for absent nodes, but not for failing ones. Verdicts are not logged. That a node of the zone was failing is inferred: none of its shards moved or merged until 10 s after the pause.
- **Fix.** Unless a job waits, balancing gives up no zone while a node has been failing for under `AbsenceTimeout`.
- **Test.** `TestANodeThatFailsBrieflyDoublesUpNoShard` in `test/simulation`. Without the fix it makes the same kind of move.
