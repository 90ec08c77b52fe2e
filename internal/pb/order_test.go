package pb

import (
	"cmp"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestLoadOrder(t *testing.T) {
	shard := func(id, table uint64, rank, priority uint32) *Shard {
		span := keys.TableSpan(table)
		return &Shard{Id: id, Start: span.Start, End: span.End, Content: &Content{Rank: rank, Priority: priority}}
	}
	want := []*Shard{
		shard(8, 8, 2, 0), shard(1, 1, 1, 0),
		shard(99, 2, 0, 1), // rebuilt
		shard(3, 3, 0, 1), shard(4, 1, 0, 2), shard(5, 1, 0, 2),
	}
	for i, a := range want {
		for j, b := range want {
			if got := a.LoadOrder().Compare(b.LoadOrder()); got != cmp.Compare(i, j) {
				t.Errorf("comparing shard %d with %d gave %d", a.Id, b.Id, got)
			}
		}
	}
}

func TestAShardPassesNoOtherGroup(t *testing.T) {
	shard := func(table uint64, content *Content) *Shard {
		span := keys.TableSpan(table)
		return &Shard{Start: span.Start, End: span.End, Content: content}
	}
	group := &Content{Group: &GroupSpan{FirstTable: 1, Tables: 2}}
	for name, c := range map[string]struct {
		earlier, later *Shard
		want           bool
	}{
		"another table": {shard(1, &Content{}), shard(2, &Content{}), true},
		"its own group": {shard(1, group), shard(2, group), true},
		"another group": {shard(1, group), shard(3, &Content{}), false},
		"a higher rank": {shard(1, &Content{Rank: 1}), shard(2, &Content{}), false},
	} {
		if c.later.MayPass(c.earlier) != c.want {
			t.Errorf("passing %s is allowed: %t", name, !c.want)
		}
	}
}
