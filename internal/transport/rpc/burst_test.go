package rpc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
		_, _, _ = method.read(t.Context(), ticket, &api.GetRequest{Table: "t"}, func(ctx context.Context, _ any) (any, error) {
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
	reply, _, err := method.read(t.Context(), ticket, request, func(ctx context.Context, _ any) (any, error) {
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

func TestStuckConnectionsAlwaysLeaveCallsForAnother(t *testing.T) {
	b, total := newBudget(0), 0
	const connections = 100
	for range connections {
		own, opened := b.newShare(), 0
		for ; ; opened++ {
			if ticket := b.newTicket(own); !ticket.toOpen() {
				ticket.release()
				break
			}
		}
		if total += opened; opened < fewCalls || opened > leastOpen/2 || total > leastOpen+connections*fewCalls {
			t.Fatalf("a connection opened %d calls, which makes %d", opened, total)
		}
	}
}

func TestCallsThatWaitForAShardAreBoundedAndLeaveTheBudgetFree(t *testing.T) {
	b, waiting := newBudget(0), int64(0)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range 100 {
		ticket := b.newTicket(b.newShare())
		ticket.weight = 4 << 20
		if write := i%2 == 0; !ticket.toCall(expired) || write && !ticket.toWrite(expired) || !write && !ticket.toDecode(expired) {
			t.Fatalf("a call is refused beside %d that wait", waiting)
		}
		if MayWait(context.WithValue(expired, roomKey{}, &room{ticket: ticket})) {
			waiting += ticket.weight
		} else {
			ticket.release()
		}
	}
	if waiting < b.limit || waiting > 2*b.limit {
		t.Errorf("%d bytes wait, with a budget of %d", waiting, b.limit)
	}
}

func TestAStuckWriteMakesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(0)
		admit := func() (*ticket, bool) {
			ticket := b.newTicket(b.newShare())
			ticket.weight = largestValue
			return ticket, ticket.toCall(t.Context()) && ticket.toWrite(t.Context())
		}
		stuck, _ := admit()
		go func() {
			time.Sleep(admitWait / 2)
			if _, ok := admit(); !ok {
				t.Error("another write is refused")
			}
		}()
		began := time.Now()
		known, err := AwaitOutcome(context.WithValue(t.Context(), roomKey{}, &room{ticket: stuck}), time.Minute, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		if known || err == nil || time.Since(began) != time.Minute {
			t.Errorf("after %v, the stuck write gave %v, %v", time.Since(began), known, err)
		}
	})
}
