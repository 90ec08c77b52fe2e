package bench

import (
	"math"
	"slices"
	"testing"
)

func TestEveryZoneHasTheSameShares(t *testing.T) {
	s := Find("weak/fleet")[0]
	shares := s.shares(1)
	for zone := range s.Zones {
		var own []float64
		for i := zone; i < s.Nodes; i += s.Zones {
			own = append(own, shares[i])
		}
		slices.Sort(own)
		for step, got := range own {
			if want := 0.17 * (0.65 + 0.1*float64(step)); math.Abs(got-want) > 1e-9 {
				t.Errorf("zone %d has the shares %v", zone, own)
			}
		}
	}
	if s.Nodes = s.Zones; !slices.Equal(s.shares(1), []float64{0.17, 0.17, 0.17}) {
		t.Errorf("with one node in each zone, the shares are %v", s.shares(1))
	}
}

func TestANodeHasEndedOnceOnlyATrickleArrives(t *testing.T) {
	readings := []quotaReading{
		{seconds: 0, received: []int64{5000, 0}},
		{seconds: 1, received: []int64{5500, 996}},
		{seconds: 2, received: []int64{5995, 998}},
		{seconds: 3, received: []int64{6000, 1000}},
	}
	if got := nodeEnds(readings); !slices.Equal(got, []float64{1, 2}) {
		t.Errorf("the nodes ended at %v", got)
	}
}

func TestOnlyNodesWithNoProgressCountAsStalled(t *testing.T) {
	polls := []Sample{{Bottleneck: "no progress on node-3, node-12; other nodes take the work"}, {Bottleneck: "no progress on node-3"}, {Bottleneck: "the last shards are loading on node-6"}}
	if got := countStalled(polls); got != 2 {
		t.Errorf("%d nodes count", got)
	}
}
