package compare

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A table that is compared for a patch goes on serving. So the node holds each part: it keeps the view that it has compared, and notes
// the keys that are written afterwards. Any such key either has a write in the patch already, or had the backup's value in the view.
// That takes no download. A part is lost with its view, as in a restart, a split or a move, and must then be compared again.

const (
	// fenceTimeout is how long a call waits for its replicas to apply fences that their groups have committed.
	fenceTimeout = time.Second
	// caughtUpAtOnce is how many parts have their keys read at a time, which keeps a disk busy.
	caughtUpAtOnce = 8
)

// holdings are the held parts of the open patches.
type holdings struct {
	mu      sync.Mutex
	patches map[uint64]*holding
	noted   atomic.Int64 // keys, by all their parts
}

type holding struct {
	parts map[uint64]*heldPart
	// A shard's parts share a baseline, or each write would be noted once for each of its tables.
	baselines map[*engine.Lease]*engine.Baseline
	noted     atomic.Int64 // keys, by its parts
}

type heldPart struct {
	id       uint64
	lease    *engine.Lease
	baseline *engine.Baseline
	patched  *keySet // the keys for which the patch has writes
}

// hold returns a view of a lease, and a new part that notes the writes after it.
func (h *holdings) hold(patch uint64, lease *engine.Lease) (*engine.View, *heldPart, error) {
	h.mu.Lock()
	if h.patches == nil {
		h.patches = map[uint64]*holding{}
	}
	if h.patches[patch] == nil {
		h.patches[patch] = &holding{parts: map[uint64]*heldPart{}, baselines: map[*engine.Lease]*engine.Baseline{}}
	}
	of := h.patches[patch]
	p := &heldPart{id: rand.Uint64() | 1, lease: lease, baseline: of.baselines[lease], patched: &keySet{ofNode: &h.noted, ofPatch: &of.noted}}
	h.mu.Unlock()
	view := p.baseline.View()
	if view == nil {
		var err error
		if view, err = lease.TrackedView(); err != nil {
			return nil, nil, err
		}
		p.baseline = view.Baseline()
		p.baseline.OutliveDrops() // a dropped table's fence keeps its parts from being caught up
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if of.parts[p.id], of.baselines[lease] = p, p.baseline; h.patches[patch] != of {
		p.baseline.Close()
		p.patched.forget()
	}
	return view, p, nil
}

// Follow takes the patches that are open at a revision of the catalog, and lets go of the parts of all others up to that revision.
func (s *Server) Follow(revision uint64, open []uint64) {
	h := &s.holdings
	h.mu.Lock()
	defer h.mu.Unlock()
	for patch, of := range h.patches {
		if patch <= revision && !slices.Contains(open, patch) {
			delete(h.patches, patch)
			baselines := make([]*engine.Baseline, 0, len(of.parts))
			for _, p := range of.parts {
				baselines = append(baselines, p.baseline)
				p.patched.forget()
			}
			s.closing.Go(func() { // that may wait for the disk
				for _, b := range baselines {
					b.Close()
				}
			})
		}
	}
}

// Close lets go of all parts. Every call must have returned.
func (s *Server) Close() {
	s.Follow(math.MaxUint64, nil)
	s.closing.Wait()
}

func (h *holdings) part(patch, id uint64) *heldPart {
	h.mu.Lock()
	defer h.mu.Unlock()
	if of := h.patches[patch]; of != nil {
		return of.parts[id]
	}
	return nil
}

// keysLeft returns how many keys a patch, which may be zero, can note beside the others. That is at least one.
func (h *holdings) keysLeft(patch uint64) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	left := mostKeys() - h.noted.Load()
	if of := h.patches[patch]; of != nil {
		left += of.noted.Load()
	}
	return max(left, 1)
}

// undo calls visit with the writes that undo those since the view. It fails if the part cannot tell them all.
func (p *heldPart) undo(ctx context.Context, attempt uint64, span keys.Span, visit func(*backup.Change) error) error {
	var unknown error
	err := p.baseline.Earlier(ctx, span, func(key []byte) bool {
		added, err := p.patched.addIfAbsent(key, attempt)
		unknown = cmp.Or(unknown, err)
		return added
	}, visit)
	if err = cmp.Or(err, unknown); err != nil {
		p.patched.forget()
	}
	return err
}

// CatchUp implements pb.ComparisonsServer.
func (s *Server) CatchUp(r *pb.CatchUpRequest, stream grpc.ServerStreamingServer[pb.CatchUpResponse]) error {
	deadline := time.Now().Add(fenceTimeout)
	positions := func(yield func(int, error) bool) {
		for i := 0; i < len(r.Parts) && yield(i, nil); i++ {
		}
	}
	return parallel.Streams(stream.Context(), positions, caughtUpAtOnce, func(int) int64 { return 1 },
		func(ctx context.Context, i int, send func(*pb.CatchUpResponse) error) error {
			p, part := s.holdings.part(r.Patch, r.Parts[i].Held), r.Parts[i].Part
			response, weight := &pb.CatchUpResponse{Part: int32(i)}, int64(0)
			for p != nil && p.baseline.Known() && !s.Holds(part, p.lease, r.Fenced) {
				if !r.Fenced || time.Now().After(deadline) || !parallel.Sleep(ctx, 5*time.Millisecond) {
					p = nil
				}
			}
			response.Lost = p == nil || p.undo(ctx, r.Attempt, part.Span(), func(c *backup.Change) error {
				response.Writes = append(response.Writes, &api.Write{Key: c.Key, Value: c.Value, Delete: c.Deleted})
				if weight += c.Weight(); weight < diff.ResponseBytes {
					return nil
				}
				full := response
				response, weight = &pb.CatchUpResponse{Part: int32(i)}, 0
				return send(full)
			}) != nil
			if !response.Lost && len(response.Writes) == 0 {
				return nil
			}
			return send(response)
		},
		func(_ int, response *pb.CatchUpResponse) error { return stream.Send(response) })
}
