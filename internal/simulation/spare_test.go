package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/balance"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A replacement on the node of a leaving replica deletes that one, whose vote the group may still need.
func TestRepairKeepsALeavingVoterThatIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		lost   int   // 0 is the joiner, 1 and 2 stay, and 3 is leaving
		voters []int // as the leader reports them
		fits   bool
	}{
		"a voter is lost beside a promoted joiner": {1, []int{0, 1, 2, 3}, false},
		"a voter is lost beside a learner":         {1, []int{1, 2, 3}, false},
		"a promoted joiner is lost":                {0, []int{0, 1, 2, 3}, false},
		"a learner is lost":                        {0, []int{1, 2, 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 13, 4, 1)
			w.finish(w.submit("a", []int64{100}))
			s := slices.Collect(w.catalog.ShardsFrom(nil))[0]
			spare := slices.IndexFunc(w.names, func(node string) bool { return len(w.catalog.Holding(node).Shards) == 0 })
			w.must(&pb.Command{Kind: &pb.Command_Move{Move: &pb.Move{At: catalog.At(s), Replica: s.Replicas[0].Id, To: w.names[spare]}}})
			s = w.catalog.Shard(s.Id)
			members := s.Members()
			for i, m := range members {
				report := &pb.ReplicaReport{Shard: s.Id, Replica: m.Id, State: pb.ReplicaReport_RUNNING, Leading: i == 2}
				for _, voter := range c.voters {
					report.Voters = append(report.Voters, members[voter].Id)
				}
				w.view.Take(m.Node, &pb.Report{FreeBytes: 1 << 50, Replicas: []*pb.ReplicaReport{report}})
			}
			w.stop(w.nodes[members[c.lost].Node])
			r := balance.NewRound(w.view)
			target := slices.IndexFunc(r.Targets, func(t *balance.Target) bool { return t.Name == members[3].Node })
			if got := r.Fits(s, members[c.lost], r.Targets[target]); got != c.fits {
				t.Errorf("fits is %v", got)
			}
		})
	}
}
