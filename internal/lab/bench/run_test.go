package bench

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/rig"
)

func TestANodeThatTheJobNamesMayBeEmptyUntilItIsRefilled(t *testing.T) {
	shape := rig.Shape{Live: []string{"a", "b", "c", "d", "e", "empty"}}
	for i := range 60 {
		names := []string{shape.Live[i%5], shape.Live[(i+1)%5], shape.Live[(i+2)%5]}
		shape.Shards = append(shape.Shards, &api.Shard{State: "serving", Replicas: names, Leader: names[0]})
	}
	for name, c := range map[string]struct {
		slowed, named   []string
		fails, unfilled bool
	}{
		"named by the job":       {named: []string{"empty"}, unfilled: true},
		"slowed by the scenario": {slowed: []string{"empty"}, named: []string{"empty"}},
		"another is named":       {named: []string{"a"}, fails: true},
	} {
		r := &run{exempt: c.slowed, Result: Result{Named: c.named}}
		r.checkBalance(shape)
		if fails := strings.Contains(strings.Join(r.Problems, "\n"), "P5"); fails != c.fails || r.unfilled != c.unfilled {
			t.Errorf("%s: the problems are %q, and a refill is awaited: %v", name, r.Problems, r.unfilled)
		}
	}
}
