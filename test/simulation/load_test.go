package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// loadReport is what a node says of the world's loads, each of which is off by up to a tenth. No shard can be divided.
func (w *world) loadReport(n *node) *pb.LoadReport {
	if w.loads == nil {
		return nil
	}
	report := new(pb.LoadReport)
	for _, id := range slices.Sorted(maps.Keys(w.loads)) {
		s := w.catalog.Shard(id)
		if leader, _ := w.view.Leader(s); leader.GetNode() == n.record.Name {
			noise, rates := 0.9+w.rng.Float64()/5, w.loads[id]
			report.Shards = append(report.Shards, &pb.ShardLoad{Shard: id, End: s.End, Rates: &pb.Rates{Load: noise * rates.Load, WriteLoad: noise * rates.WriteLoad}})
		}
	}
	return report
}

// heat returns the largest load of a node as a multiple of the mean.
func (w *world) heat() float64 {
	byNode, sum := map[string]float64{}, 0.0
	for id, rates := range w.loads {
		s := w.catalog.Shard(id)
		leader, _ := w.view.Leader(s)
		byNode[leader.Node], sum = byNode[leader.Node]+rates.Load-rates.WriteLoad/2, sum+rates.Load+rates.WriteLoad
		for _, r := range s.Replicas {
			byNode[r.Node] += rates.WriteLoad / 2
		}
	}
	return slices.Max(slices.Collect(maps.Values(byNode))) * float64(len(w.names)) / sum
}

// The shards that one node holds turn hot. Their load must spread within the balance bound, and then nothing may move.
func TestLoadIsSpreadAndThenRests(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 6+3*int(seed%3), 1+2*int(seed%2))
			w.finish(w.submit("a", []int64{400 << 20}))
			w.rest()
			w.loads = map[uint64]*pb.Rates{}
			for id := range w.catalog.Holding("node-1").Shards {
				load := float64(200 + 100*(id%8))
				w.loads[id] = &pb.Rates{Load: load, WriteLoad: load * float64(seed%4) / 3}
			}
			before := w.heat()
			w.pass(time.Minute, space.Loads)
			w.checkEven()
			w.pass(2*time.Minute, space.Loads)
			revision := w.catalog.Revision()
			w.pass(5*time.Minute, space.Loads)
			w.checkEven()
			if t.Logf("The busiest node went from %.2f times the mean to %.2f.", before, w.heat()); before < 1.6 || w.heat() > 1.5 || w.catalog.Revision() != revision {
				t.Errorf("the catalog went from revision %d to %d", revision, w.catalog.Revision())
			}
		})
	}
}
