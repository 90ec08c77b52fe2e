package coordinator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestASessionKeepsTheLastChangeOfEachShardInBoundedRoom(t *testing.T) {
	const shards = 3000
	s, random := &session{wake: parallel.NewSignal()}, rand.New(rand.NewPCG(1, 2))
	want := map[uint64]*pb.Shard{} // nil once its members have changed
	for range 100_000 {
		change := shardChange{id: random.Uint64N(shards)}
		if random.IntN(50) > 0 {
			change.record = &pb.Shard{}
		}
		if last, known := want[change.id]; !known || last != nil {
			want[change.id] = change.record
		}
		if s.changed(change); len(s.shards) > 4*shards {
			t.Fatalf("%d changes are kept for %d shards", len(s.shards), shards)
		}
	}
	same := func(c shardChange, id uint64) bool { return c.id == id && c.record == want[id] }
	if !slices.EqualFunc(s.shards.merged(), slices.Sorted(maps.Keys(want)), same) || len(s.wake) == 0 {
		t.Error("the changes are wrong, or woke no sender")
	}
}
