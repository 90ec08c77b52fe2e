package restore

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func roomsWith(free map[string]int64) Rooms {
	r := Rooms{Limit: 85, Free: free}
	for _, name := range []string{"a", "b", "c", "d"} {
		if _, present := free[name]; present {
			r.Usable = append(r.Usable, &pb.NodeRecord{Name: name, Zone: name})
		}
	}
	return r
}

func TestAPatchMustFitAMajorityAndItsFilesTwoNodes(t *testing.T) {
	shard := &pb.Shard{Replicas: []*pb.Replica{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
	for name, c := range map[string]struct {
		free     map[string]int64
		unstaged int64
		fits     bool
	}{
		"another node is full":    {map[string]int64{"a": 20, "b": 20, "c": 20, "d": 0}, 0, true},
		"one member is short":     {map[string]int64{"a": 19, "b": 20, "c": 20}, 0, true},
		"two are":                 {map[string]int64{"a": 19, "b": 19, "c": 99, "d": 99}, 0, false},
		"one is, and one is away": {map[string]int64{"a": 19, "b": 99, "d": 99}, 0, false},
		"two are only away":       {map[string]int64{"a": 20, "d": 0}, 0, true},
		"the files fit":           {map[string]int64{"a": 25, "b": 25, "c": 20, "d": 99}, 10, true},
		"they fit only one node":  {map[string]int64{"a": 20, "b": 20, "c": 20, "d": 99}, 10, false},
	} {
		err := roomsWith(c.free).Check(Need{Writes: map[string]int64{"a": 20, "b": 20, "c": 20}, Unstaged: c.unstaged, shards: []*pb.Shard{shard}})
		if c.fits && err != nil || !c.fits && !errors.Is(err, ErrNoRoom) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFileGoesOnlyToNodesWithRoom(t *testing.T) {
	rooms := roomsWith(map[string]int64{"a": 0, "b": 10, "c": 100, "d": 100})
	for turn := range 12 {
		node, partner, err := rooms.Pair(10, []string{"c"}, turn)
		if err != nil || node.Name != "d" || partner.Name != "c" {
			t.Errorf("turn %d gives %v and %v: %v", turn, node, partner, err)
		}
	}
	if _, _, err := rooms.Pair(101, nil, 0); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a file that fits nowhere gives %v", err)
	}
}
