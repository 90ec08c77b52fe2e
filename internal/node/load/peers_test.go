package load

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// brokenPath is the store as one node sees it, when its reads fail or hang.
type brokenPath struct {
	objstore.Store
	read func(ctx context.Context) error
}

func (b brokenPath) Read(ctx context.Context, _ string, _, _ int64) (objstore.Object, error) {
	return objstore.Object{}, b.read(ctx)
}

func TestANodeThatCannotReadTheStoreCopiesEvenTheShardsThatItLeads(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, read := range map[string]func(ctx context.Context) error{
		"refused":     func(context.Context) error { return objstore.ErrDenied },
		"unreachable": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		for _, source := range []api.Source{api.Source_SOURCE_AUTO, api.Source_SOURCE_PEERS, api.Source_SOURCE_STORE} {
			t.Run(name+" "+source.String(), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				shards := []*pb.Shard{w.shard(1, 2, 3, 5), w.shard(2, 2, 3, 5)}
				nodes := []*node{w.node(1), w.node(2), w.node(3)}
				nodes[0].open = func(context.Context, string, objstore.Options) (objstore.Store, error) {
					return brokenPath{w, read}, nil
				}
				for _, n := range nodes {
					n.loadAs(&pb.JobOrder{Job: testJob, Source: source}, shards...)
				}
				for _, s := range shards {
					for _, n := range nodes {
						n.outcome(s)
					}
					nodes[0].seal(s)
				}
			})
		}
	}
}

func TestARestartedPeerStillSuppliesANodeThatCannotReadTheStore(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.grace = 500 * time.Millisecond
	s := w.shard(1, 2, 3, 5)
	peer := w.node(2)
	peer.load(s)
	peer.outcome(s)
	peer.stop()
	peer = w.nodeOn(2, peer.fs)
	peer.load(s)
	refused := w.node(1)
	refused.open = func(context.Context, string, objstore.Options) (objstore.Store, error) {
		return nil, objstore.ErrDenied
	}
	refused.loadAs(&pb.JobOrder{Job: testJob}, s)
	refused.seal(s)
	peer.seal(s)
}

func TestASharingNodeReadsForALeaderThatHasNotBegun(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 10, 10, 1)
	leader, followers := w.node(1), []*node{w.node(2), w.node(3)}
	// The followers share from their first file on, as after a time of throttling. The leader has no order yet.
	for _, n := range followers {
		n.loadAs(&pb.JobOrder{Job: testJob})
		n.locked(func() { n.jobs[testJob].sharing.refused = refusalMemory })
		n.Want(s, n.id)
	}
	for _, n := range followers {
		n.outcome(s)
	}
	leader.share(s)
	leader.seal(s)
	if got := leader.traffic(); got.PeerBytes < s.StoredBytes/2 {
		t.Errorf("the leader copied %d of the %d bytes that its followers had", got.PeerBytes, s.StoredBytes)
	}
}

func TestRefusedNodesReadForALeaderThatHasNotBegun(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 10, 10, 1)
	leader, followers := w.node(1), []*node{w.node(2), w.node(3)}
	w.setFault(func(_ context.Context, name string, _ int, _ []byte) (io.Reader, error) {
		if name == backup.RootName {
			return nil, nil
		}
		return nil, objstore.ErrThrottled
	})
	for _, n := range followers {
		n.loadAs(&pb.JobOrder{Job: testJob}, s)
	}
	for _, n := range followers {
		eventually(t, "refusals make the follower share", func() (sharing bool) {
			n.locked(func() { sharing = n.jobs[testJob].storeLimits() })
			return sharing
		})
	}
	w.setFault(nil)
	for _, n := range followers {
		n.outcome(s)
	}
	leader.share(s)
	leader.seal(s)
	if got := leader.traffic(); got.PeerBytes < s.StoredBytes/2 {
		t.Errorf("the leader copied %d of the %d bytes that its followers had", got.PeerBytes, s.StoredBytes)
	}
}

// A node that is held up for longer than a failed peer is shunned never sees that peer as shunned.
func TestAFailedPeerIsReplacedEvenIfItIsNoLongerShunned(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 2, 2)
	leader, follower := w.node(1), w.node(2)
	leader.share(s)
	leader.outcome(s)
	var failed atomic.Bool
	leader.serveWith(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == watchPath || failed.Swap(true) {
			leader.ServeHTTP(out, r)
			return
		}
		// This cause ends the copy and shuns nobody.
		follower.locked(func() { follower.replicas[s.Id].download.peer("n1").cancel(context.Canceled) })
	})
	follower.share(s)
	follower.seal(s)
}
