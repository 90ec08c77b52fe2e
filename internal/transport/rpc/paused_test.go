package rpc

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// stallingConn stops in each direction once it has carried a mebibyte, until resume is closed.
type stallingConn struct {
	net.Conn
	read, written atomic.Int64
	stalled       *atomic.Bool
	resume        chan struct{}
}

func (c *stallingConn) carry(count *atomic.Int64, move func([]byte) (int, error), buffer []byte) (int, error) {
	if count.Load() > 1<<20 {
		c.stalled.Store(true)
		<-c.resume
	}
	n, err := move(buffer)
	count.Add(int64(n))
	return n, err
}

func (c *stallingConn) Read(buffer []byte) (int, error) { return c.carry(&c.read, c.Conn.Read, buffer) }

func (c *stallingConn) Write(buffer []byte) (int, error) {
	return c.carry(&c.written, c.Conn.Write, buffer)
}

// stall has a client make large calls, and stop in the middle of them. The result lets them end, and waits for that.
func (s *limitedServer) stall(calls int, call func(api.KVClient) error) (resume func()) {
	var stalled atomic.Bool
	resumed := make(chan struct{})
	kv := s.plainClient(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return &stallingConn{Conn: conn, stalled: &stalled, resume: resumed}, err
	})
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() { s.succeedWithin(10, "the stalled client's call", func() error { return call(kv) }) })
	}
	s.await("the client stalls", stalled.Load)
	resume = sync.OnceFunc(func() { close(resumed); callers.Wait() })
	s.t.Cleanup(resume)
	return resume
}

func (s *limitedServer) succeed(what string, call func() error) { s.succeedWithin(3, what, call) }

// succeedWithin repeats a call that the budget refuses.
func (s *limitedServer) succeedWithin(most int, what string, call func() error) {
	err := call()
	for tries := 1; tries < most && api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE; tries++ {
		err = call()
	}
	if err != nil {
		s.t.Errorf("%s: %v", what, err)
	}
}

func (s *limitedServer) getLarge(kv api.KVClient) error {
	_, err := kv.Get(s.t.Context(), &api.GetRequest{Table: "large", Key: []byte("large")})
	return err
}

func (s *limitedServer) putLarge(kv api.KVClient) error {
	_, err := kv.Put(s.t.Context(), &api.PutRequest{Value: make([]byte, largeValue+1)})
	return err
}

// learnSize shows the server how large the values are, which it takes to be the largest possible at first.
func (s *limitedServer) learnSize() {
	s.succeed("a first large get", func() error { return s.getLarge(s.plainClient(nil)) })
}

func (s *limitedServer) wantOthersServed() {
	other := s.plainClient(nil)
	s.succeed("a small put", func() error {
		_, err := other.Put(s.t.Context(), &api.PutRequest{Value: []byte("small")})
		return err
	})
	s.succeed("a large put", func() error { return s.putLarge(other) })
	s.succeed("a large get", func() error { return s.getLarge(other) })
}

func TestAPausedReaderHoldsUpNoOther(t *testing.T) {
	s := newLimitedServer(t)
	s.learnSize()
	resume := s.stall(6, s.getLarge)
	s.await("it has two replies", func() bool { return s.kv.reads.Load() >= 3 })
	s.wantOthersServed()
	resume()
	s.awaitEmptyBudget()
}

func TestAPausedWriterHoldsUpNoOther(t *testing.T) {
	s := newLimitedServer(t)
	resume := s.stall(6, s.putLarge)
	s.wantOthersServed()
	resume()
	s.awaitEmptyBudget()
}

func TestAReadThatWaitsHoldsNoRoomForItsReply(t *testing.T) {
	s := newLimitedServer(t)
	go func() {
		_, _ = s.plainClient(nil).Get(t.Context(), &api.GetRequest{Table: "never read", Key: []byte("waits")})
	}()
	s.await("the read waits", func() bool { return s.kv.held.Load() > 0 })
	s.wantOthersServed()
}

func TestRepliesCountUntilTheyHaveLeft(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newLimitedServer(t)
	other := s.client(s.folders.Client, nil)
	s.learnSize()
	resume := s.fill(s.fromClients.moving, s.getLarge)
	s.fromClients.moving.mu.Lock()
	s.fromClients.moving.wanted = 1 // so that no watch starts, and none is evicted
	s.fromClients.moving.mu.Unlock()
	reads := s.kv.reads.Load()
	if err := s.getLarge(other); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || s.kv.reads.Load() > reads+1 {
		t.Errorf("a large read, with the room full of unsent replies, was fetched %d times and gave %v", s.kv.reads.Load()-reads, err)
	}
	// The first has large values too, and the second has not been read.
	for _, table := range []string{"large", "small"} {
		if _, err := other.Get(t.Context(), &api.GetRequest{Table: table}); err != nil {
			t.Errorf("a read of a small value in table %q: %v", table, err)
		}
	}
	resume()
	s.awaitEmptyBudget()
}

func TestARequestPastTheLimitIsRefused(t *testing.T) {
	s := newLimitedServer(t)
	if _, err := s.plainClient(nil).Put(t.Context(), &api.PutRequest{Value: make([]byte, MaxMessage)}); status.Code(err) != codes.ResourceExhausted {
		t.Error(err)
	}
	s.awaitEmptyBudget()
}

func TestAPausedReaderOfManyValuesLeavesCallsForOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	b := newBudget(0)
	share := b.newShare()
	const reply = allowance + 8<<10
	for range b.limit / allowance {
		if unsent := b.newTicket(share); !unsent.toOwnCall(t.Context(), 0) || !unsent.toSend(reply) {
			unsent.release()
			break
		}
	}
	if !b.newTicket(b.newShare()).toOwnCall(t.Context(), 0) {
		t.Error("another connection's smallest call is refused")
	}
}

// However many clients are paused, then, the calls cannot run out.
func TestACallThatWaitsForItsClientHoldsNoneOfTheNodesCalls(t *testing.T) {
	s := newLimitedServer(t)
	s.learnSize()
	defer s.stall(1, s.getLarge)()
	defer s.stall(1, s.putLarge)()
	b := s.fromClients
	s.await("every call is free", func() bool { return b.calls.TryAcquire(b.limit / allowance) })
	b.calls.Release(b.limit / allowance)
}

func TestOneConnectionsWaitingReadsLeaveCallsForOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newLimitedServer(t)
	kv, calls := s.plainClient(nil), int32(leastBudget/allowance)
	var refused atomic.Int32
	for range calls {
		go func() {
			if _, err := kv.Get(t.Context(), &api.GetRequest{Key: []byte("waits")}); api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE {
				refused.Add(1)
			}
		}()
	}
	s.await("each read waits or is refused", func() bool { return s.kv.held.Load()+refused.Load() == calls })
	s.wantOthersServed()
}

// fill pauses clients in large calls until these hold all of a transit.
func (s *limitedServer) fill(room *transit, call func(api.KVClient) error) (resume func()) {
	if room.size != 2*leastBudget {
		s.t.Fatalf("%d bytes may be on their way, which is not twice the budget", room.size)
	}
	var resumes []func()
	for range room.size / largeValue {
		resumes = append(resumes, s.stall(1, call))
	}
	return func() {
		for _, resume := range resumes {
			resume()
		}
	}
}

// getLargeAgain repeats a read whose connection was closed.
func (s *limitedServer) getLargeAgain(kv api.KVClient) error {
	err := s.getLarge(kv)
	if status.Code(err) == codes.Unavailable && api.FailureOf(err) == nil {
		s.closed.Add(1)
		return s.getLarge(kv)
	}
	return err
}

// An evicted write must get UNAVAILABLE, since stall repeats no other failure.
func TestManyPausedWritersHoldUpNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newLimitedServer(t)
	resume := s.fill(s.fromClients.arriving, s.putLarge)
	s.wantOthersServed()
	resume()
	s.awaitEmptyBudget()
}

func TestManyPausedReadersHoldUpNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newLimitedServer(t)
	s.learnSize()
	resume := s.fill(s.fromClients.moving, s.getLargeAgain)
	other := s.plainClient(nil)
	s.succeed("a large get", func() error { return s.getLarge(other) })
	if resume(); s.closed.Load() != 1 {
		t.Errorf("%d connections were closed to make room for one reply", s.closed.Load())
	}
	s.awaitEmptyBudget()
}

func TestOnlyTheLatestSlowConnectionsAreEvicted(t *testing.T) {
	a, b, c := new(traffic), new(traffic), new(traffic)
	for _, test := range []struct {
		spared, carried int64
		want            []uint64
	}{
		{spared: 5},
		{spared: 4, want: []uint64{2}},
		{spared: 2, want: []uint64{1, 3, 2}},
		{spared: 2, carried: leastFlow / 2},
	} {
		var lingering []*message
		for i, from := range []*traffic{a, b, c, b, a} {
			lingering = append(lingering, &message{size: 1, traffic: from, serial: uint64(i)})
		}
		var got []uint64
		for _, m := range toEvict(lingering, test.spared, func(*traffic) int64 { return test.carried }) {
			got = append(got, m.serial)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

func TestSmallRepliesThatAreNeverReadAreBoundedForTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, codec := newBudget(0), newReplyCodec()
		const each = 16 * sampleEvery
		var queued []mem.BufferSlice
		connect := func(reads bool) context.Context {
			open, evict := context.WithCancel(t.Context())
			to := caller{open: open, traffic: &traffic{evict: evict}}
			for range each {
				data, _ := codec.Marshal(holdUntilSent(b.newTicket(b.newShare()), to, &api.GetResponse{Value: []byte("v")}, 3))
				if queued = append(queued, data); reads {
					data.Free()
				}
			}
			return open
		}
		var deaf []context.Context
		for range 30 {
			deaf = append(deaf, connect(false))
		}
		reading := connect(true)
		time.Sleep(time.Minute)
		left := slices.DeleteFunc(deaf, func(open context.Context) bool { return open.Err() != nil })
		if held := int64(len(left)) * each / sampleEvery * sampleBytes; held > b.unread.size || held < b.unread.size/2 || reading.Err() != nil {
			t.Errorf("connections with %d bytes are left, and the one that reads has %v", held, reading.Err())
		}
		runtime.KeepAlive(queued)
	})
}
