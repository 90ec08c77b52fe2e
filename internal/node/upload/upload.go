// Package upload is a node's part in a backup. It pins its replicas' pairs at a
// cut (steps.go, gate.go, pinning.go), and writes pieces of them to the store as sorted files
// (copy.go, files.go) at a pace that the job's limit, the node's budgets
// for background work and its link (window.go) allow. For a standing backup, it
// also lists which shards have been written (written.go), knows which of their keys (baselines.go, origin.go), and stores only those (batch.go).
//
// Nothing here is durable. A node that restarts has lost its part of every cut,
// and says so; the other replicas still have theirs.
package upload

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// lateObjectWindow is how long an upload that got no answer is assumed to be able to arrive all the same.
const lateObjectWindow = 30 * time.Second

// Config connects a Server to its node.
type Config struct {
	// Link is the budget of the node's network link, or nil for one that no client shares.
	Link *budget.Budget
	// Replica returns the local replica of a shard, or nil.
	Replica func(shard uint64) Replica
	// Unwritten defers a baseline for each replica that has keys of span. keep makes those their origins, or else closes them.
	Unwritten func(job uint64, span keys.Span) (end func(keep bool))
	// Writes is told of the node's writes.
	Writes *WriteLog
	// Gate admits them.
	Gate *Gate
	// Dial opens connections to stores.
	Dial rpc.DialFunc
}

// Server implements pb.BackupsServer.
type Server struct {
	pb.UnimplementedBackupsServer
	config     Config
	running    context.Context // until Close
	stop       context.CancelFunc
	ending     sync.WaitGroup // cuts that are not yet closed
	stuckPins  sync.Map       // the shards whose replicas have yet to return from a Pin that was given up
	maxSilence int            // reports, before a copy counts as hung

	mu        sync.Mutex // also guards the cuts' pins and pieces
	cuts      map[uint64]*cut
	baselines map[uint64]*baselines // by cut
	renewing  atomic.Bool
	readers   sync.WaitGroup // that read ahead
}

// A cut is what the node has of one attempt at a backup.
type cut struct {
	revision   uint64 // of a catalog that listed it
	ctx        context.Context
	end        context.CancelFunc // called under Server.mu, so that no user is added afterwards
	users      sync.WaitGroup
	closed     chan struct{}                  // once it can add no object to the store
	writers    sync.WaitGroup                 // of copies; one that hangs outlasts its user
	hung       atomic.Int32                   // such writers
	hungOn     atomic.Int64                   // objstore.Remounts, when the last of them last moved
	opened     atomic.Pointer[objstore.Store] // store, for those who must not wait while it opens
	maxSilence atomic.Int64                   // replaces the Server's, doubled, each time that one of them returns
	// uploadTimeout outlasts a copy, so that the next try knows how slow the link is.
	uploadTimeout objstore.UploadTimeout
	// unanswered is when the store last took a whole file and gave no answer, or nil.
	unanswered atomic.Pointer[time.Time]

	// These are empty until the cut has been taken.
	pins   map[uint64]*pin // by shard
	pieces map[int64]*piece

	opening sync.Mutex
	store   objstore.Store // opened by the first copy
	width   atomic.Int64   // of the last copy's window
}

// A pin is one shard's pairs at the cut.
type pin struct {
	settled chan struct{}
	view    *engine.View // once settled; nil if the replica missed the mark
	origin  *Origin      // may be nil
}

// viewBy returns the view, or nil if the replica has missed the mark or has yet to reach it when ctx ends.
func (p *pin) viewBy(ctx context.Context) *engine.View {
	select {
	case <-p.settled:
	case <-ctx.Done():
	}
	select {
	case <-p.settled:
		return p.view
	default:
		return nil
	}
}

type piece struct {
	*pb.Piece
	pin    *pin
	copied bool
	tables []*pb.CopiedTable // once copied
}

// New returns a Server that holds no cut.
func New(config Config) *Server {
	config.Link = cmp.Or(config.Link, new(budget.Budget))
	running, stop := context.WithCancel(context.Background())
	return &Server{config: config, running: running, stop: stop, maxSilence: hangReports, cuts: map[uint64]*cut{}, baselines: map[uint64]*baselines{}}
}

// Keep forgets the cuts that the catalog, at the given revision, no longer needs. It does not block.
func (s *Server) Keep(revision uint64, needed []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, c := range s.cuts {
		if c.revision <= revision && !slices.Contains(needed, id) {
			c.end()
		}
	}
}

// Close forgets every cut and baseline, and waits until their views are closed.
func (s *Server) Close() {
	s.stop()
	s.KeepBaselines(math.MaxUint64, nil)
	s.mu.Lock()
	for _, c := range s.cuts {
		c.end()
	}
	s.mu.Unlock()
	s.readers.Wait()
	s.ending.Wait()
}

// begin returns a cut, which is new unless the node has it. The caller holds the lock.
func (s *Server) begin(id, revision uint64) *cut {
	if c := s.cuts[id]; c != nil {
		return c
	}
	c := &cut{revision: revision, closed: make(chan struct{}), pins: map[uint64]*pin{}, pieces: map[int64]*piece{}}
	c.ctx, c.end = context.WithCancel(context.Background())
	s.cuts[id] = c
	s.ending.Go(func() {
		<-c.ctx.Done()
		c.users.Wait()
		c.closeViews()
		c.writers.Wait()
		if c.store != nil {
			_ = c.store.Close() // it only drops idle connections
		}
		var wait time.Duration
		if at := c.unanswered.Load(); at != nil {
			wait = time.Until(at.Add(lateObjectWindow))
		}
		time.AfterFunc(wait, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.cuts, id)
			close(c.closed)
		})
	})
	return c
}

func (c *cut) closeViews() {
	for _, p := range c.pins {
		if p.view != nil {
			p.view.Close()
		}
	}
}

// Pieces implements pb.BackupsServer.
func (s *Server) Pieces(name *pb.CutName, stream grpc.ServerStreamingServer[pb.HeldPiece]) error {
	var held []*pb.HeldPiece
	s.mu.Lock()
	if c := s.cuts[name.Cut]; c != nil && c.ctx.Err() == nil {
		for _, p := range c.pieces {
			held = append(held, &pb.HeldPiece{Piece: p.Piece, Copied: p.copied})
		}
	}
	s.mu.Unlock()
	for _, h := range held {
		if err := stream.Send(h); err != nil {
			return err
		}
	}
	return nil
}

// Release implements pb.BackupsServer.
func (s *Server) Release(ctx context.Context, name *pb.CutName) (*pb.CutResponse, error) {
	s.mu.Lock()
	c := s.cuts[name.Cut]
	if c != nil {
		c.end()
	}
	s.mu.Unlock()
	if c != nil && c.hung.Load() > 0 {
		return &pb.CutResponse{Writing: true}, nil
	} else if c != nil {
		select {
		case <-c.closed:
		case <-ctx.Done():
		}
	}
	return &pb.CutResponse{}, ctx.Err()
}
