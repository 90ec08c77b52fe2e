package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// longestHold bounds a write's wait, whatever becomes of the coordinator. A mark need only be proposed
// within it: a write that comes later follows the mark in the log, however long that takes to commit.
const longestHold = 750 * time.Millisecond

// A led is a shard that this node is to mark.
type led struct {
	Replica
	shard   uint64
	span    keys.Span
	changes uint64 // at the hold
	release func() // ends the hold
}

// steps is the state of one Cut call.
type steps struct {
	mark    uint64
	last    pb.CutRequest_Step
	leads   []*led
	held    int             // of leads
	holding context.Context // from the first hold on
	release func()          // ends that
	open    func()          // lets the writes to other shards go on, if they are held
}

// Cut implements pb.BackupsServer.
//
// The coordinator asks for marks only when every hold has been answered. What a
// shard had applied at its hold was committed before that moment, and its mark
// is committed after it. So if nothing changed between the two, the pairs at the
// mark are the shard's pairs at that moment, and so are every other shard's.
func (s *Server) Cut(stream grpc.BidiStreamingServer[pb.CutRequest, pb.CutResponse]) error {
	t := &steps{release: func() {}}
	defer func() { t.release() }()
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var response *pb.CutResponse
		if request.Step == pb.CutRequest_ADD {
			err = s.add(t, request)
		} else if response, err = s.take(stream.Context(), t, request); err == nil {
			err = stream.Send(response)
		}
		if err != nil {
			return api.Errorf(api.Reason_REASON_UNAVAILABLE, "%v", err)
		}
	}
}

// add watches for the mark before it can be proposed, so it is never one that is replayed over newer data.
func (s *Server) add(t *steps, request *pb.CutRequest) error {
	p := request.Piece
	if p == nil {
		return errors.New("the request names no piece")
	}
	r := s.config.Replica(p.Shard)
	if r == nil && request.Lead {
		return fmt.Errorf("shard %d is not running here", p.Shard)
	} else if r == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.begin(request.Cut, request.Revision)
	if c.ctx.Err() != nil {
		return errors.New("the cut has been given up")
	}
	if c.pins[p.Shard] == nil {
		c.pins[p.Shard] = c.watch(r, request.Cut)
		if request.Lead {
			t.leads = append(t.leads, &led{Replica: r, shard: p.Shard, span: keys.Span{Start: p.Start}})
		}
	}
	c.pieces[p.Number] = &piece{Piece: p, pin: c.pins[p.Shard]}
	if t.mark = request.Cut; request.Lead { // a shard's pieces come together, in order
		t.leads[len(t.leads)-1].span.End = p.End
	}
	return nil
}

// take does a step in every led shard at once. None is ever repeated in a shard, so a mark has one place in a log.
func (s *Server) take(ctx context.Context, t *steps, request *pb.CutRequest) (*pb.CutResponse, error) {
	step, leads, response := request.Step, t.leads, &pb.CutResponse{}
	if step != t.last+1 && (step != t.last || step != pb.CutRequest_HOLD) {
		return nil, fmt.Errorf("step %v is out of turn", step)
	}
	switch t.last = step; {
	case step == pb.CutRequest_HOLD:
		if t.holding == nil {
			t.holding, t.release = context.WithTimeout(ctx, longestHold)
		}
		ctx, leads, t.held = t.holding, leads[t.held:], len(leads)
		if request.Since != nil && t.open == nil {
			t.open = s.config.Writes.hold(ctx)
		}
	case step == pb.CutRequest_MARK && t.held < len(leads):
		return nil, errors.New("a shard has not been held")
	case step == pb.CutRequest_MARK && t.open != nil:
		t.open()
	}
	var group errgroup.Group
	for _, l := range leads {
		group.Go(func() error {
			if err := l.take(ctx, step, t.mark); err != nil {
				return fmt.Errorf("shard %d: %w", l.shard, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if request.Since != nil {
		response.Written = s.config.Writes.since(request.Since, false)
	}
	return response, err
}

func (l *led) take(ctx context.Context, step pb.CutRequest_Step, mark uint64) (err error) {
	switch step {
	case pb.CutRequest_ARM:
		return l.Confirm(ctx)
	case pb.CutRequest_HOLD:
		ctx, l.release = context.WithCancel(ctx)
		l.changes, err = l.Hold(ctx, l.span)
		return err
	}
	defer l.release() // its writes need not wait for the marks of a thousand other shards
	changes, err := l.Mark(ctx, mark)
	if err == nil && changes != l.changes {
		return errors.New("it changed before every shard was held")
	}
	return err
}
