package rpc

import (
	"context"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// Each read begins inside the one before, so that all have their values in memory at once.
func TestABurstOfLargeReadsStaysWithinTheBudget(t *testing.T) {
	slowtest.SkipIfShort(t)
	b, method := newBudget(0), &admittedMethod{replies: newReplySizes()}
	method.replies.note("t", 1)
	var held int64
	var read func()
	read = func() {
		ticket := b.newTicket(b.newShare())
		defer ticket.release()
		next := sync.OnceFunc(read)
		_, _ = method.read(t.Context(), ticket, &api.GetRequest{Table: "t"}, func(ctx context.Context, _ any) (any, error) {
			return nil, WithRoomForReply(ctx, func() error {
				if held += largeValue; held <= 3*b.limit {
					next()
				}
				return nil
			})
		})
	}
	if read(); held > 3*b.limit {
		t.Errorf("reads held %d bytes, with a budget of %d", held, b.limit)
	}
}

// Replies over the allowance cannot take every fetch, so a small read does not wait for them.
func TestLargeReadsLeaveAFetchForSmallOnes(t *testing.T) {
	b := newBudget(0)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	fetch := func(size int64) bool {
		ticket := b.newTicket(b.newShare())
		return ticket.toRead(expired, 0, size) && ticket.toFetch(expired)
	}
	large := 0
	for fetch(1 << 20) {
		large++
	}
	if large == 0 || !fetch(allowance) {
		t.Errorf("with %d large reads fetching, a small one cannot", large)
	}
}

func TestAForwardedReplyPastItsRoomIsNotReceived(t *testing.T) {
	leader := newLimitedServer(t)
	kv := leader.client(leader.folders.Node, nil)
	b, method := newBudget(0), &admittedMethod{replies: newReplySizes()}
	method.replies.note("t", 1)
	ticket, request := b.newTicket(b.newShare()), &api.GetRequest{Table: "t", Key: []byte("large")}
	reply, err := method.read(t.Context(), ticket, request, func(ctx context.Context, _ any) (any, error) {
		var reply *api.GetResponse
		err := WithRoomToForward(ctx, func(options ...grpc.CallOption) (err error) {
			if reply, err = kv.Get(ctx, request, options...); int64(len(reply.GetValue())) > ticket.working.n {
				t.Errorf("%d bytes arrived, with room for %d", len(reply.Value), ticket.working.n)
			}
			return err
		})
		return reply, err
	})
	if err != nil || len(reply.(*api.GetResponse).Value) != largeValue {
		t.Errorf("the read gave %v", err)
	}
}
