# A chaos run in which no write passed amid the faults

- **Found by** `lab chaos --seed 930107`, once: "no write was acknowledged between the first fault and the healing". Nothing was lost or wrong.
- **Cause.** Two stated waits added up, and no calm in the run was that long.

  | Time | Event |
  |---|---|
  | 1.2 s | All three nodes lose power. Three nodes have no witnesses, so each replica must then hear from both others |
  | 2.5 s | They run again. A node talks to no other until the leading coordinator has admitted it, which first opens a new connection to it |
  | 2.74 s | The coordinator has reconnected to node 3, which is one of its keepers |
  | 2.78 s | That path begins to lose large packets |
  | 2.84 s | Nodes 1 and 2 are admitted. Node 3's new connection stalls |
  | 5.06 s | Node 2 is killed, and node 1 is then wiped |
  | 6.34 s | Node 3 is admitted |

  A dial counts as slow after 0.5 s, but after 3 s if other bytes arrive from that member, so that [a busy one gets no more handshakes](connection-storm.md). Relays are asked 0.5 s later. That makes the 3.5 s from 2.84 to 6.34.
  Node 3 could not borrow its records either, since only running replicas lend them.
- **Why it is rare.** The path must break between the coordinator's reconnection and its test. With the path broken beforehand, three real nodes took their first put 1.1 to 1.2 s after they started, and 0.5 s with a sound path.
- **Wrong guess.** Slow elections after the restart. None could begin.

| Option | Verdict |
|---|---|
| Ask relays after 0.5 s in any case | The wait is within P12's 10 s, and a large cluster's restart would pay with more handshakes |
| Prolong the last calm by up to 10 s while no write has passed | Written, and left out. It makes the run's check looser |
| Leave the check, and list a known issue | Chosen at first. A check that fails sound clusters gets ignored |
| Prolong the last calm until a write has passed, and then repeat the last round | Chosen. The write is still between faults, and a cluster that takes none in 30 s of calm still fails |

**Tests.** `TestAMemberIsIdentifiedThoughOnlySmallCallsReachIt` in `rpc` plays the wait. `TestARunWithABrokenPathLeavesTimeForAWrite` in `chaos` plays the seed's schedule against a cluster that needs 3.5 s, and one that never recovers.

## Seed 720128

With `--ready-copies 3`, on an overloaded machine, this seed had the same complaint and no other. It was not run again.
Its logs show no gap of more than 1.3 s between faults: four processes lost power for 7 s while the other five were killed, a zone was killed next,
and an ambush then killed five of the six nodes as they rejoined. The first writes were acknowledged just after the healing.
