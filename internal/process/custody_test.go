package process

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// fixedAnswer is a leader that always says the same, or nothing.
type fixedAnswer struct {
	pb.ControlClient
	answer *pb.DeletionResponse
}

func (f fixedAnswer) CheckDeletion(context.Context, *pb.DeletionRequest, ...grpc.CallOption) (*pb.DeletionResponse, error) {
	if f.answer == nil {
		return nil, errors.New("no coordinator leads")
	}
	return f.answer, nil
}

type emptyNode struct{}

func (emptyNode) Ask(*pb.DeletionRequest) func([]*pb.SpareKeys) { return func([]*pb.SpareKeys) {} }

func TestWhatWasSetAsideGoesOnlyOnceItsOwnCatalogServesEveryShard(t *testing.T) {
	answer := func(cluster, lineage, mark uint64, served bool) *pb.DeletionResponse {
		return &pb.DeletionResponse{Cluster: cluster, Lineage: lineage, TableMark: mark, AllServed: served}
	}
	history, proof := engine.History{Cluster: 1, Lineage: 2, TableMark: 10, RecoveredGen: 7}, answer(1, 2, 10, true)
	recovered := answer(1, 2, 10, true)
	proof.RecoveredGen, recovered.RecoveredGen = 7, 8
	for what, test := range map[string]struct {
		answers []*pb.DeletionResponse
		deleted bool
	}{
		"no answer":                      {[]*pb.DeletionResponse{nil}, false},
		"a shard is down":                {[]*pb.DeletionResponse{answer(1, 2, 10, false)}, false},
		"a blank catalog":                {[]*pb.DeletionResponse{answer(0, 0, 1, true)}, false},
		"another cluster":                {[]*pb.DeletionResponse{answer(9, 2, 10, true)}, false},
		"a forced recovery":              {[]*pb.DeletionResponse{answer(1, 3, 99, true)}, false},
		"an older catalog that has aged": {[]*pb.DeletionResponse{answer(1, 2, 9, true), proof}, false},
		"a shard was recovered since":    {[]*pb.DeletionResponse{recovered}, false},
		"the shard has come back":        {[]*pb.DeletionResponse{answer(1, 2, 10, false), proof}, true},
	} {
		t.Run(what, func(t *testing.T) {
			cfg := engine.Config{FS: vfs.NewMem(), Dir: "/data", Name: "a", Log: slog.New(slog.DiscardHandler)}
			disk, err := engine.OpenDisk(cfg)
			if err == nil {
				err = errors.Join(disk.TakeName(false), disk.UpdateIdentity(func(id *engine.Identity) { id.Follow(history) }), disk.Close(), engine.GiveUp(cfg))
			}
			if err == nil {
				disk, err = engine.OpenDisk(cfg)
			}
			if err != nil {
				t.Fatal(err)
			}
			defer disk.Close()
			for _, answer := range test.answers {
				if err := (&Custodian{Disk: disk, Holder: emptyNode{}, Control: fixedAnswer{answer: answer}}).ask(t.Context(), history); (err != nil) != (answer == nil) {
					t.Fatal(err)
				}
			}
			if left, err := disk.ListSetAside(); err != nil || (len(left) == 0) != test.deleted {
				t.Errorf("%v are left (%v)", left, err)
			}
		})
	}
}
