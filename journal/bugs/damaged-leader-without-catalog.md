# With the coordinators down, a damaged replica kept leading

- **Found by** reading the journal, and shown by a test.
- **How it showed.** Reads of the leader's damaged blocks were unavailable, although two sound copies existed. No wrong value was returned.
- **Cause.** Only the leading coordinator moved the lead off a damaged replica.
- **Fix.** A node tells replication which of its replicas are damaged, and followers pass that on in their answers. A damaged leader hands over to a sound member that has caught up and has room, and a sound leader does not hand back
  to a damaged one, whatever the last order says. With no sound member the order stands, so the lead does not circle.
- **Cost.** One flag in Raft's messages.
- **Tests.** `TestADamagedLeaderGivesWayWithoutTheCatalog` in `internal/node`, and `TestTheLeadStaysWithASoundMember`. Damage is also among the simulation's faults.
