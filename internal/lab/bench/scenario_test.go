package bench

import (
	"math"
	"testing"
)

func TestFloors(t *testing.T) {
	// These follow from the nominal sizes.
	for name, want := range map[string]float64{
		"even":          40,                       // 6 GB over 150 MB/s
		"store-bound":   40,                       // 2 GB over 50 MB/s
		"request-bound": 200_000.0 / 5500,         // one request a file
		"slow-node":     32 + (6000-32*145.5)/141, // 29.1 links until 32 s, then 28.2
		"dead-node":     6000.0 / 145,             // the dead node's share is all lost
		"flaky-store":   40,
		"unequal/half":  6000 / (5 * (24 + 6*0.45)),
		// The five fastest links stop at 1.25 times the mean of 200 MB, and the other 25 carry the rest.
		"unequal/spread":   (6000 - 5*250) / (5 * (25*0.5 + 0.5*(24*25/2)/29)),
		"brownout":         6000 / (5 * (24 + 6*0.3)),
		"throttle-burst":   44,
		"thin-path/zone":   40, // peers can supply what the store cannot
		"repair":           600.0 / (9 * 5),
		"disk/large":       3 * 3072.0 / (6 * 40),
		"disk/busy/backup": 3072.0 / (6 * 40),
		"weak/fleet":       31.2 * (3.5 + 2) / (24 * 0.17),
		"weak/store-bound": 10_400.0 / 170,
		"tallowmere":       110,
		"thousand":         90,
		"uncapped/ram":     0,
		"many-shards":      0,
	} {
		s := Find(name)[0]
		if got := s.Floor(s.Data.Bytes).Seconds(); math.Abs(got-want) > 1e-6 {
			t.Errorf("%s: the floor is %v s, want %v", name, got, want)
		}
	}
}

func TestScalingKeepsTheFloor(t *testing.T) {
	for _, name := range []string{"even", "store-bound", "request-bound", "tallowmere", "thousand"} {
		s := Find(name)[0]
		small := s.Scaled(0.2)
		if got, want := small.Floor(small.Data.Bytes).Seconds(), s.Floor(s.Data.Bytes).Seconds(); math.Abs(got-want) > 0.01 || small.Nodes != s.Nodes/5 {
			t.Errorf("%s: scaled, %d nodes have a floor of %v s, want %v", name, small.Nodes, got, want)
		}
	}
	for _, s := range Scenarios() {
		if tiny := s.Scaled(1e-9); tiny.Nodes < replicas+len(s.Events) || tiny.Data.Files < 1 || (tiny.Store.Requests == 0) != (s.Store.Requests == 0) {
			t.Errorf("%s cannot run at a tiny scale: %+v", s.Name, tiny)
		}
	}
}

func TestGoalsNeedAVerifiedRunAndAFigure(t *testing.T) {
	goals := []Goal{atMost("a", 2), atMost("a", 1), {Figure: "a", Limit: 2, AtLeast: true}, {Figure: "a", Limit: 3, AtLeast: true}, atMost("missing", 1)}
	r := Result{Figures: map[string]float64{"a": 2}}
	r.judge(goals)
	for i, want := range []bool{true, false, true, false, false} {
		if r.Goals[i].Met != want {
			t.Errorf("%+v: met is %v", goals[i], !want)
		}
	}
	r.Problems = []string{"a key is wrong"}
	if r.judge(goals); r.Verified || r.Goals[0].Met {
		t.Errorf("a run with a wrong key gives %+v", r)
	}
}
