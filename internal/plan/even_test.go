package plan

import (
	"errors"
	"slices"
	"testing"
)

func TestDisksTooSmallForBalanceAreRefused(t *testing.T) {
	shards := slices.Repeat([]Shard{{Stored: 100}}, 40) // 20 replicas a node, and at most 25
	large := Node{Name: "large", Free: Unlimited}
	for name, c := range map[string]struct {
		other   Node
		refused bool
	}{
		"just enough":          {Node{Free: 1500}, false},
		"too small":            {Node{Free: 1499}, true},
		"full, with its share": {Node{Replicas: 40, Bytes: 4000}, false},
	} {
		err := CheckEven(shards, []Node{large, large, large, c.other, c.other, c.other})
		if errors.Is(err, ErrNoRoom) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Four nodes of five can hold 16 or 20 shards within the bound, but no count between. Three of four can hold none.
func TestRoundingIsMadeUpForBySplitsOrMerges(t *testing.T) {
	large := Capacity{Replicas: 100, Leads: true}
	nodes := []Capacity{{}, large, large, large, large}
	for _, c := range []struct {
		nodes, shards, divisible, want int
		ok                             bool
	}{{5, 20, 20, 0, true}, {5, 18, 2, 2, true}, {5, 18, 1, -2, true}, {5, 7, 0, -3, true}, {4, 19, 19, 0, false}} {
		if got, ok := ShardsToAdd(nodes[:c.nodes], Copies*c.shards, c.shards, c.divisible); got != c.want || ok != c.ok {
			t.Errorf("%+v: %d, %v", c, got, ok)
		}
	}
	for shards := 1; shards < 100; shards++ {
		if _, ok := ShardsToAdd(nodes, Copies*shards, shards, 0); !ok {
			t.Errorf("no merges make %d shards fit on four nodes of five", shards)
		}
	}
	free := Node{Free: Unlimited}
	if err := CheckEven(slices.Repeat([]Shard{{Stored: 100}}, 19), []Node{{}, free, free, free, free}); err != nil {
		t.Error(err)
	}
}
