package coordinator

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// testLeader is a leader with no log and no network. Its commands go straight to the catalog.
type testLeader struct {
	*leader
	t *testing.T
}

// newTestLeader returns a leader of three nodes, with one ready table, "first".
func newTestLeader(t *testing.T) testLeader {
	l := testLeader{&leader{coordinator: &coordinator{catalog: catalog.New(), contacts: newContacts(), copies: &keeper.Store{Run: &keeperpb.Run{}}}}, t}
	l.prepareJobs()
	l.ctx, l.resign = context.WithCancel(t.Context())
	l.view = health.New(l.catalog, time.Now())
	l.catalog.Watch(l.view)
	for i := range catalog.Copies {
		l.join(fmt.Sprint("node-", i), 1)
	}
	l.open(l.create("first"))
	return l
}

// open seals and publishes a new, empty shard.
func (l testLeader) open(s *pb.Shard) {
	seal := &pb.Seal{Shard: s.Id, Replicas: s.Replicas, ReadBack: &pb.Totals{}}
	l.apply(&pb.Command{Kind: &pb.Command_Seal{Seal: seal}})
	publish := &pb.Publish{Shards: []*pb.ShardAt{catalog.At(l.view.Shard(s.Id))}}
	l.apply(&pb.Command{Kind: &pb.Command_Publish{Publish: publish}})
}

func (l testLeader) apply(commands ...*pb.Command) {
	l.t.Helper()
	if err := l.try(commands...); err != nil {
		l.t.Fatal(err)
	}
}

func (l testLeader) try(commands ...*pb.Command) error {
	return errors.Join(l.catalog.Apply(l.catalog.Revision()-l.catalog.IDFloor()+1, &pb.Batch{Commands: commands})...)
}

func (l testLeader) join(node string, disk uint64) {
	l.apply(&pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{Name: node, Disk: disk}}})
	l.view.Connect(node)
}

// create begins to create a table, and returns its shard.
func (l testLeader) create(name string) *pb.Shard {
	request := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: name, Token: l.catalog.Revision()}
	commands, _, _ := l.nextChange(request)
	l.apply(commands...)
	for s := range l.view.ShardsFrom(keys.Encode(l.view.Named(name).Id, nil)) {
		return s
	}
	return nil
}

// A deposed leader has lost touch with every node, and would list all that is left as unavailable.
func TestListingsEndWithTheirLeader(t *testing.T) {
	l := newTestLeader(t)
	for _, want := range []error{nil, errDeposed} {
		_, tablesErr := l.lister.changes(l.leader, 0)
		_, _, shardsErr := l.describeShards(nil)
		if !errors.Is(tablesErr, want) || !errors.Is(shardsErr, want) {
			t.Errorf("listing tables gave %v and shards %v; want %v", tablesErr, shardsErr, want)
		}
		l.resign()
	}
}

// A former leader's view has no status for the nodes that joined later.
func TestAClientsCallEndsWithItsLeader(t *testing.T) {
	l := newTestLeader(t)
	l.readers = make(chan struct{}, 1)
	l.resign()
	if _, err := l.rlockInTurn(t.Context()); !errors.Is(err, errDeposed) {
		t.Errorf("taking the lock gave %v", err)
	}
	if len(l.readers) > 0 || !l.mu.TryLock() {
		t.Error("the call has kept its turn or the lock")
	}
}

func TestNoTableIsCreatedInALostShard(t *testing.T) {
	l := newTestLeader(t)
	home := l.create("second")
	if l.view.ShardCount() != 1 {
		t.Fatalf("two created tables have %d shards", l.view.ShardCount())
	}
	l.join("node-0", 2)
	l.join("node-1", 2)
	if s := l.create("third"); s.Id == home.Id {
		t.Errorf("the table is in shard %d, which %s", s.Id, l.view.Note(s))
	}
}
