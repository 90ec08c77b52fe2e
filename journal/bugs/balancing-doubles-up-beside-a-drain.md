# A shard had two replicas in one zone after that zone's outage

- **Found by** `lab chaos` seed 460074. Three replays of the seed passed.
- **How it showed.** A node was being drained when its zone was paused. After the zone returned, a shard was on that node and on another of its zone for about 4 s.
- **Cause.** The zone's nodes return one by one, and the draining one may not lead, so for a moment the other zones hold and lead more than the bound. The drain waits for the last node.
  Balancing did not: `openLeads` gave up a zone to get a replica onto a node that could lead, with none of the checks that `spreadReplicas` had, and neither knew of drains.
- **Wrong guesses.** That the layout only looked so, through the pairing of leaving replicas with their successors. And a first simulation, whose nodes all returned in one step, passed 200 seeds.
  With staggered returns, under 26 shards, and a census that can come before repair, 5 of 1,200 seeds failed: four in `openLeads`, one in `spreadReplicas`.
- **Fix.** Both ask `mayDoubleUp`: no bound is met at the cost of a zone while the counts are about to change by themselves. None of the 1,200 seeds then made such a move.
- **Test.** `TestADrainBesideAZoneOutageDoublesUpNoShard`.
