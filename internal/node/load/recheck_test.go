package load

import (
	"context"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// storeView is the store as one node sees it.
type storeView struct {
	objstore.Store
	read readFunc
}

type readFunc func(ctx context.Context, name string, offset, length int64) (objstore.Object, error)

func (v storeView) Read(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
	return v.read(ctx, name, offset, length)
}

func (n *node) sees(read readFunc) {
	n.open = func(context.Context, string, objstore.Options) (objstore.Store, error) {
		return storeView{n.w, read}, nil
	}
}

func TestAFileThatOnlyOneNodeSeesWrongIsNoDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, spoil := range map[string]func(objstore.Object) (objstore.Object, error){
		"missing":    func(objstore.Object) (objstore.Object, error) { return objstore.Object{}, fs.ErrNotExist },
		"wrong size": func(o objstore.Object) (objstore.Object, error) { o.Size++; return o, nil },
		"wrong bytes": func(o objstore.Object) (objstore.Object, error) {
			o.ReadCloser = io.NopCloser(strings.NewReader(strings.Repeat("x", int(o.Size))))
			return o, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s := w.shard(1, 2, 2, 1)
			stale, peer := w.node(1), w.node(2)
			stale.sees(func(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
				object, err := w.Read(ctx, name, offset, length)
				if name == fileName(100, 1) {
					return spoil(object)
				}
				return object, err
			})
			peer.load(s)
			stale.load(s)
			stale.seal(s)
		})
	}
}

func TestAFileThatAPeerMissesTooIsDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 2, 1)
	peer := w.node(2)
	peer.load(s)
	peer.outcome(s)
	w.do(func() { delete(w.objects, fileName(100, 1)) })
	n := w.node(1)
	n.load(s)
	if got := n.outcome(s).Damage; len(got) != 1 || got[0].Table != 100 {
		t.Errorf("got %v, want table 100 to be damaged", got)
	}
}

func TestAStoreThatStatesNoSizes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	intact, cut := w.shard(1, 2, 2, 5), w.shard(2, 2, 2, 5)
	w.objects[fileName(200, 0)] = w.objects[fileName(200, 0)][:100]
	w.bystander(cut)
	n := w.node(1)
	n.sees(func(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
		object, err := w.Read(ctx, name, offset, length)
		if offset == 0 {
			object.Size = objstore.UnknownSize
		}
		return object, err
	})
	n.load(intact, cut)
	n.seal(intact)
	if got := n.outcome(cut).Damage; len(got) != 1 || got[0].Table != 200 {
		t.Errorf("got %v, want table 200 to be damaged", got)
	}
}

func TestAWrongSizeWithTheRightHashIsDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 2, 1)
	w.tables[1][0].Files[1].Size++
	s.StoredBytes++
	n, peer := w.node(1), w.node(2)
	peer.load(s)
	n.load(s)
	if got := n.outcome(s).Damage; len(got) != 1 || got[0].Table != 100 {
		t.Errorf("got %v, want table 100 to be damaged", got)
	}
}

func TestAPeerThatReadsSlowlyIsWaitedFor(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 2, 1)
	stale, peer := w.node(1), w.node(2)
	stale.sees(func(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
		if name == fileName(100, 1) {
			return objstore.Object{}, fs.ErrNotExist
		}
		return w.Read(ctx, name, offset, length)
	})
	var slow atomic.Bool
	peer.sees(func(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
		if name == fileName(100, 1) && slow.CompareAndSwap(true, false) {
			time.Sleep(recheckSilence + recheckPulse)
		}
		return w.Read(ctx, name, offset, length)
	})
	peer.load(s)
	peer.outcome(s)
	slow.Store(true)
	stale.load(s)
	stale.seal(s)
}

// bystander starts a shard's third replica, which loads nothing, so that another has a peer to confirm damage.
func (w *world) bystander(s *pb.Shard) { w.node(3).loadAs(&pb.JobOrder{Job: testJob, Paused: true}, s) }
