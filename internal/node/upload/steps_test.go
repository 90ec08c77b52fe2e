package upload

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// fakeReplica leads a shard that the test changes by hand.
type fakeReplica struct {
	changes  uint64
	held     context.Context
	marks    int
	watching chan *engine.View
}

func (r *fakeReplica) Watch(uint64) (<-chan *engine.View, func()) {
	r.watching = make(chan *engine.View)
	return r.watching, sync.OnceFunc(func() { close(r.watching) })
}

func (*fakeReplica) Confirm(context.Context) error { return nil }

func (r *fakeReplica) Hold(ctx context.Context, _ keys.Span) (uint64, error) {
	r.held = ctx
	return r.changes, nil
}

func (r *fakeReplica) Mark(context.Context, uint64) (uint64, error) {
	r.marks++
	return r.changes, nil
}

// script plays a coordinator. It calls before, then asks for each step.
type script struct {
	grpc.ServerStream
	steps  []pb.CutRequest_Step
	before func(pb.CutRequest_Step)
}

func (*script) Context() context.Context   { return context.Background() }
func (*script) Send(*pb.CutResponse) error { return nil }

func (s *script) Recv() (*pb.CutRequest, error) {
	if len(s.steps) == 0 {
		return nil, io.EOF
	}
	step := s.steps[0]
	s.steps = s.steps[1:]
	s.before(step)
	return &pb.CutRequest{Step: step, Cut: 9, Revision: 5, Piece: &pb.Piece{Shard: 1}, Lead: true}, nil
}

const add, arm, hold, mark = pb.CutRequest_ADD, pb.CutRequest_ARM, pb.CutRequest_HOLD, pb.CutRequest_MARK

func play(t *testing.T, r *fakeReplica, before func(pb.CutRequest_Step), steps ...pb.CutRequest_Step) (*Server, error) {
	s := New(Config{Replica: func(uint64) Replica { return r }})
	t.Cleanup(s.Close)
	return s, s.Cut(&script{steps: steps, before: before})
}

func TestTheLogAndNotTheClockDecidesACut(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, written := range []bool{false, true} {
		r := &fakeReplica{}
		_, err := play(t, r, func(step pb.CutRequest_Step) {
			if step == mark {
				<-r.held.Done() // the coordinator stalls, and the hold ends by itself
				if written {
					r.changes++
				}
			}
		}, add, arm, hold, mark)
		if (err != nil) != written {
			t.Errorf("with a write before the mark (%v), the cut gave %v", written, err)
		}
	}
}

// slowMarker's mark takes until commit returns.
type slowMarker struct {
	*fakeReplica
	commit func()
}

func (r slowMarker) Mark(ctx context.Context, mark uint64) (uint64, error) {
	r.commit()
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	return r.fakeReplica.Mark(ctx, mark)
}

func TestASlowMarkHoldsNoOtherShardAndOutlastsItsHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quick := &fakeReplica{}
		slow := slowMarker{&fakeReplica{}, func() {
			if time.Sleep(longestHold / 2); quick.held.Err() == nil {
				t.Error("a shard is still held after its mark")
			}
			time.Sleep(10 * longestHold)
		}}
		cut := &steps{last: arm, leads: []*led{{Replica: quick}, {Replica: slow}}}
		for _, step := range []pb.CutRequest_Step{hold, mark} {
			if _, err := New(Config{}).take(t.Context(), cut, &pb.CutRequest{Step: step}); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestAMarkIsNeverEarlyOrRepeated(t *testing.T) {
	for marks, steps := range [][]pb.CutRequest_Step{{add, arm, mark}, {add, arm, hold, mark, mark}} {
		r := &fakeReplica{}
		if _, err := play(t, r, func(pb.CutRequest_Step) {}, steps...); err == nil || !strings.Contains(err.Error(), "out of turn") || r.marks != marks {
			t.Errorf("%v made %d marks and gave %v", steps, r.marks, err)
		}
	}
}

func TestAHoldEndsWithItsCoordinator(t *testing.T) {
	r := &fakeReplica{}
	if _, err := play(t, r, func(pb.CutRequest_Step) {}, add, arm, hold); err != nil || r.held.Err() == nil {
		t.Errorf("the call gave %v, and the hold %v", err, r.held.Err())
	}
}

func TestACutLastsUntilNewerOrdersLeaveItOut(t *testing.T) {
	r := &fakeReplica{}
	s, _ := play(t, r, func(pb.CutRequest_Step) {}, add, arm)
	c := s.cuts[9]
	s.Keep(4, nil)
	s.Keep(6, []uint64{9})
	if c.ctx.Err() != nil {
		t.Fatal("a cut that is needed was dropped")
	}
	s.Keep(7, []uint64{8})
	<-c.closed
	<-r.watching
}

func TestAWindowWidensOnAQuickLinkAndNarrowsOnASlowOne(t *testing.T) {
	w := newWindow(1000, 1)
	round := func(size int64, took time.Duration) (count int) {
		for w.admit(size) {
			count++
		}
		for range count {
			w.leave(size, took)
		}
		return count
	}
	for i, step := range []struct {
		size int64
		took time.Duration
		want int
	}{{10, 0, 1}, {10, 0, 2}, {10, 0, 8}, {10, 0, smallUploads}, {1000, 0, fullUploads}, {1 << 20, 0, 1}, {10, time.Minute, smallUploads}, {10, 0, 1}} {
		if got := round(step.size, step.took); got != step.want {
			t.Errorf("round %d had %d uploads; want %d", i, got, step.want)
		}
	}
}

type emptyRequests struct{ script }

func (*emptyRequests) Recv() (*pb.CutRequest, error) { return &pb.CutRequest{}, nil }

func TestARequestWithoutAPieceIsRefused(t *testing.T) {
	s := New(Config{Replica: func(uint64) Replica { return nil }})
	t.Cleanup(s.Close)
	if err := s.Cut(&emptyRequests{}); err == nil {
		t.Error("it was accepted")
	}
}
