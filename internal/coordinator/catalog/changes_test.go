package catalog

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestOnlyMovesAmongNodesThatVouchHideNoWrite(t *testing.T) {
	edits := map[string]func(*pb.Shard){
		"move": func(s *pb.Shard) {
			s.Leaving, s.Replicas[0] = append(s.Leaving, s.Replicas[0]), &pb.Replica{Id: 4, Node: "new"}
			s.Gen, s.Settled, s.Leader = s.Gen+1, false, 2
		},
		"settle":  func(s *pb.Shard) { s.Settled, s.Leaving, s.Survivor, s.StoredBytes = true, nil, nil, 7 },
		"salvage": func(s *pb.Shard) { s.Survivor = &pb.Survivor{Replica: 2} },
		"grow":    func(s *pb.Shard) { s.End = []byte("z") },
		"fence":   func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1}} },
	}
	for _, c := range []struct {
		story, absent string
		hides         bool
	}{
		{"move", "", false},
		{"move settle", "unrelated", false},
		{"move settle", "old", true},
		{"move settle", "new", true},
		{"salvage move settle", "", true},
		{"grow move settle", "", true},
		{"move settle fence", "", true},
	} {
		changes := &Changes{Shards: map[uint64]ShardChange{}}
		s := &pb.Shard{Id: 1, End: []byte("m"), State: pb.Shard_SEALED, Published: true, Settled: true, Leader: 1,
			Replicas: []*pb.Replica{{Id: 1, Node: "old"}, {Id: 2, Node: "second"}, {Id: 3, Node: "third"}}}
		for edit := range strings.FieldsSeq(c.story) {
			before := proto.CloneOf(s)
			edits[edit](s)
			changes.noteEdit(before, s)
		}
		if got := changes.Shards[1].MayHideWrites(func(node string) bool { return node != c.absent }); got != c.hides {
			t.Errorf("%s, with node %q absent: got %v", c.story, c.absent, got)
		}
	}
}
