package rig

import (
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

// ring deals shards round six nodes, perfectly evenly.
func ring(shards int) Shape {
	var s Shape
	for i := range 6 {
		s.Live = append(s.Live, fmt.Sprint("n", i))
	}
	for i := range shards {
		names := []string{s.Live[i%6], s.Live[(i+1)%6], s.Live[(i+2)%6]}
		s.Shards = append(s.Shards, &api.Shard{Id: uint64(i), State: "serving", Replicas: names, Leader: names[0], StoredBytes: 1 << 20, LogicalBytes: 2 << 20})
	}
	return s
}

func TestCheckBalanced(t *testing.T) {
	// shiftLeaders moves n leaders from n0 to n1.
	shiftLeaders := func(n int) func(*Shape) {
		return func(s *Shape) {
			for i := range n {
				s.Shards[6*i].Leader = "n1"
			}
		}
	}
	addNode := func(s *Shape) { s.Live = append(s.Live, "new") }
	for name, c := range map[string]struct {
		change func(*Shape)
		exempt []string
		want   string
	}{
		"at the bound":   {change: shiftLeaders(5)},
		"past the bound": {change: shiftLeaders(6), exempt: []string{"n1"}, want: "n1 holds 26 leaders"},
		"an empty node":  {change: addNode, want: "new holds 0 replicas"},
		"an exempt node": {change: addNode, exempt: []string{"new"}},
		"a dead node":    {change: func(s *Shape) { s.Live = s.Live[1:] }, want: "three live nodes"},
		"no leader":      {change: func(s *Shape) { s.Shards[3].Leader = "" }, want: "shard 3"},
		"a node twice":   {change: func(s *Shape) { s.Shards[0].Replicas[1] = "n0" }, want: "shard 0"},
		"not serving":    {change: func(s *Shape) { s.Shards[5].State = "electing" }, want: "electing"},
	} {
		shape := ring(120)
		c.change(&shape)
		if err := shape.CheckBalanced(c.exempt...); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestCheckCompact(t *testing.T) {
	for _, c := range []struct {
		shards, small int
		tables        int64
		ok            bool
	}{{6, 0, 1, true}, {1, 1, 3, true}, {2, 1, 49, false}, {2, 1, 50, true}, {6, 3, 149, false}, {6, 3, 150, true}} {
		shape := ring(c.shards)
		for i, shard := range shape.Shards[:c.small] {
			if i%2 == 0 {
				shard.StoredBytes--
			} else {
				shard.LogicalBytes = 0
			}
		}
		if err := shape.CheckCompact(c.tables); (err == nil) != c.ok {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
