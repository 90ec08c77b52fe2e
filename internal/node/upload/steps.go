package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// checksAtOnce bounds the shards that a node checks at a time, so that clients' requests do not queue behind thousands.
const checksAtOnce = 32

var errGivenUp = errors.New("the cut has been given up")

// steps is the state of one Cut call.
type steps struct {
	*Server
	cut        *cut
	pinTimeout time.Duration
	last       pb.CutRequest_Step
	pieces     []*pb.Piece
	pins       map[uint64]*pinning // by shard, until the cut has taken them over
	indexes    map[uint64]uint64   // of the pins since the last answer
	unheld     []*pinning          // since the last HOLD
	hold       *hold               // from the first HOLD on
}

// Cut implements pb.BackupsServer.
//
// The cut's moment is when every node has answered HOLD. Each shard's pairs must have all the writes that were committed
// by then, and none that began later or that a later read missed. Every replica pins its pairs before that moment, and at any time after it the
// shard's leader finds one of these:
//
//  1. Nothing has changed since it pinned. Then the early pins are right, if they were all at one index.
//  2. Nothing changed between its hold and the shard's first mark, which was proposed after the moment.
//  3. It has led since its hold. Then it admitted each write ahead of the first mark before that hold, and
//     every read since has waited for those of its keys (underway.go).
//
// In the last two cases the pairs at the first mark are right. So the hold waits for no write, disk or leader,
// and no clock decides what is safe. The Promela model is internal/replication/model/pinned_cut.pml.
func (s *Server) Cut(stream grpc.BidiStreamingServer[pb.CutRequest, pb.CutResponse]) error {
	t := &steps{Server: s, pinTimeout: pinTimeout, pins: map[uint64]*pinning{}, indexes: map[uint64]uint64{}}
	defer t.end()
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var response *pb.CutResponse
		if request.Step == pb.CutRequest_ADD && t.last <= pb.CutRequest_HOLD {
			err = t.add(request)
		} else if response, err = t.take(stream.Context(), request); err == nil {
			err = stream.Send(response)
		}
		if err != nil {
			return api.Errorf(api.Reason_REASON_UNAVAILABLE, "%v", err)
		}
	}
}

func (t *steps) end() {
	if t.hold != nil {
		t.config.Gate.remove(t.hold)
	}
	for _, p := range t.pins {
		p.dropMark().Close()
	}
}

// add pins pieces' shards. It watches for the mark before that can be proposed, so it is never one that is replayed over newer data.
func (t *steps) add(request *pb.CutRequest) error {
	pieces := request.Pieces
	if request.Piece != nil {
		pieces = append(pieces, request.Piece)
	} else if len(pieces) == 0 {
		return errors.New("the request names no piece")
	}
	t.mu.Lock()
	t.cut = t.begin(request.Cut, request.Revision)
	t.mu.Unlock()
	if t.cut.ctx.Err() != nil {
		return errGivenUp
	}
	for _, piece := range pieces {
		p := t.pins[piece.Shard]
		if _, tried := t.indexes[piece.Shard]; p == nil && !tried { // only at the first piece, or the node would lack some
			p, t.indexes[piece.Shard] = t.pin(piece, request.Cut)
		}
		if p != nil { // a shard's pieces come together, in order
			t.pieces, p.span.End = append(t.pieces, piece), piece.End
		}
	}
	for _, shard := range request.Favoured {
		if p := t.pins[shard]; p != nil {
			p.favoured = true
		}
	}
	return nil
}

// pin returns nil if the node has no pairs of the shard.
func (t *steps) pin(first *pb.Piece, mark uint64) (_ *pinning, index uint64) {
	r := t.config.Replica(first.Shard)
	if r == nil {
		return nil, 0
	}
	early, index := t.pinInTime(first.Shard, r)
	if early == nil || index == 0 { // the coordinator takes that index for no pin
		early.Close()
		return nil, 0
	}
	watch, stop := r.Watch(mark)
	p := &pinning{Replica: r, mark: mark, span: keys.Span{Start: first.Start}, early: early, stop: stop, atMark: sync.OnceValue(func() *Pairs { return <-watch })}
	t.pins[first.Shard], t.unheld = p, append(t.unheld, p)
	return p, index
}

func (t *steps) take(ctx context.Context, request *pb.CutRequest) (_ *pb.CutResponse, err error) {
	step, response := request.Step, &pb.CutResponse{Indexes: t.indexes}
	if step != t.last+1 && (step != t.last || step != pb.CutRequest_HOLD && step != pb.CutRequest_CHECK) {
		return nil, fmt.Errorf("step %v is out of turn", step)
	}
	t.last, t.indexes = step, map[uint64]uint64{}
	if step == pb.CutRequest_HOLD {
		t.holdWrites(ctx)
	}
	if request.Since != nil { // while the gate is shut, so that it lists exactly the writes that were admitted
		response.Written = t.config.Writes.since(request.Since, false)
	}
	switch step {
	case pb.CutRequest_RELEASE:
		response.HeldSeconds = t.release()
	case pb.CutRequest_CHECK:
		t.check(ctx, request.Marked, response)
	case pb.CutRequest_KEEP:
		err = t.keep(request, response)
	}
	return response, err
}

func (t *steps) holdWrites(ctx context.Context) {
	for _, p := range t.unheld {
		p.heldChange, p.heldTerm = p.Progress()
	}
	if t.unheld = nil; t.hold == nil {
		t.hold = t.config.Gate.hold(ctx)
	}
	t.config.Gate.holdReads(t.hold, t.pins)
}

func (t *steps) release() (heldSeconds float64) {
	held, lasted := t.config.Gate.release(t.hold, t.pins)
	if !lasted {
		for _, p := range t.pins {
			p.heldTerm = 0
		}
	}
	return held.Seconds()
}

// check checks shards, the changed ones first, since only they fail the cut if they lose their leaders meanwhile.
func (t *steps) check(ctx context.Context, needsMark map[uint64]bool, response *pb.CutResponse) {
	var changed, idle []uint64
	for shard := range needsMark {
		if p := t.pins[shard]; p != nil && p.changed() {
			changed = append(changed, shard)
		} else if p != nil {
			idle = append(idle, shard)
		}
	}
	var mu sync.Mutex
	response.Marked = map[uint64]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	for _, shard := range append(changed, idle...) {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			marked, err := t.pins[shard].check(ctx, needsMark[shard])
			if errors.Is(err, errNotLed) {
				return nil
			} else if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			mu.Lock()
			defer mu.Unlock()
			response.Marked[shard] = marked
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		response.Failure = err.Error()
	}
}

func (t *steps) keep(request *pb.CutRequest, response *pb.CutResponse) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.cut
	if c != nil && c.ctx.Err() != nil {
		return errGivenUp
	}
	if request.Tracking != nil {
		t.track(request)
	}
	response.Bases = map[uint64]uint64{}
	for shard, p := range t.pins {
		kept := p.keep(c, request.Marked[shard], &t.mu, func(view *engine.View) { t.noteBaseline(p.mark, shard, view) })
		if c.pins[shard] = kept; p.favoured && request.Tracking != nil {
			t.baselines[request.Cut].favoured[shard] = true
		}
		known := t.baseline(request.Tracking.GetParent(), shard).Known()
		if known {
			response.Known = append(response.Known, shard)
		}
		switch aside := request.Tracking.GetAside(); {
		case t.baseline(aside, shard).Known():
			response.Bases[shard] = aside
		case kept.origin == nil || !kept.origin.Known():
		case known: // a point has the shard by now
			t.ending.Go(kept.origin.Close)
		default:
			response.Bases[shard] = kept.origin.Job
		}
	}
	for _, p := range t.pieces {
		c.pieces[p.Number] = &piece{Piece: p, pin: c.pins[p.Shard]}
	}
	t.pins = nil
	return nil
}
