# A rebuild replaced a working catalog whose leader was paused for a moment

- **Found by** an independent test of the operator's tools.
- **How it showed.** `recover --catalog` was run on one coordinator while the other two went on working. Their leader was paused for 3 s as the rebuilt one first started. Two renames and a create were undone, and a `get` gave a retired table's value.
- **Cause.** [The check at the first start](old-catalog-answers-without-nodes.md) asked once, for 2 s, and counted only a leader's answer. The follower's was ignored.
- **Fix** (`atWork` in `internal/coordinator/raftgroup/rebuild.go`). While any coordinator answers with a running replica of the displaced group, the check is repeated, for up to 10 s.
- **Rejected on paper.** Giving way to a follower whose log is longer: its group may never have a leader again, and the rebuild may have been made because its copy is damaged.
- **Still so.** A leader that is silent for longer looks lost, and the rebuild wins.
- **Cost.** The first start after a rebuild takes 10 s longer if one of the other coordinators runs with a copy of the old catalog.
- **Test.** `TestARebuildWaitsForTheLeaderOfAGroupThatRuns`.
