package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A replacement on the node of a leaving replica deletes that one. Whatever the leader has reported, the
// joiner's promotion may be in its log, and then two of four voters would be left. With four nodes
// there is no other place, so the group must first let the leaving replica go.
func TestRepairKeepsALeavingVoterUntilItsGroupHasLetItGo(t *testing.T) {
	for name, lost := range map[string]int{"the joiner is lost": 0, "a voter is lost": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 13, 4, 1)
			w.finish(w.submit("a", []int64{100}))
			s := slices.Collect(w.catalog.ShardsFrom(nil))[0]
			spare := slices.IndexFunc(w.names, func(node string) bool { return len(w.catalog.Holding(node).Shards) == 0 })
			w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: s.Replicas[0].Id, To: w.names[spare]}}})
			s = w.catalog.Shard(s.Id)
			leaving, dead := s.Leaving[0], s.Replicas[lost]
			w.stop(w.nodes[dead.Node])
			r := balance.NewRound(w.view)
			if r.Fits(s, dead, r.Targets[slices.IndexFunc(r.Targets, func(t *balance.Target) bool { return t.Name == leaving.Node })]) {
				t.Error("the leaving replica may be deleted")
			}
			w.until("three live replicas", func() bool {
				s = w.catalog.Shard(s.Id)
				if n := w.nodes[leaving.Node]; s.Member(leaving.Id) != nil && n.replicas[s.Id].id != leaving.Id {
					t.Fatalf("the leaving replica was deleted while it could have a vote: %v", s)
				}
				return w.view.Availability(s).Healthy()
			})
		})
	}
}
